"""Locales, strata, check-in slots and the selection of a cohort."""
