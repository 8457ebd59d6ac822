"""DiLoCo: each group trains a local model, and a saved step averages the groups' changes."""
