"""`epochfence verify`: compares an uninterrupted job with one that is killed and resumed."""
