"""Training state and gradients on an accelerator, through the generic interfaces of torch."""
