"""The incident history. No decision of the service depends on it."""
