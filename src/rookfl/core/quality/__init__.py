"""Model quality as devices measure it: evaluation rounds and the regression guard."""
