"""The rookfl command."""
