"""Training state, gradients and updates. Imports only `protocol` and `errors`."""
