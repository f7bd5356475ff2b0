"""The device SDK and the operator client."""
