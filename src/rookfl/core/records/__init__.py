"""The stored records that servers and the operator client both read."""
