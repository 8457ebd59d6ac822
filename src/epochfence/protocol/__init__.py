"""Records, messages, framing and authentication. Imports no other epochfence package."""
