"""The published models that devices download."""
