"""Round, selection and aggregation logic, with no I/O and no clock."""
