"""What the integrations with transformers, Lightning and Accelerate share. Not public."""
