"""The decisions that open, commit, close and end a round."""
