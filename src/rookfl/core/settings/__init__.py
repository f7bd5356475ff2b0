"""The tables of a job's configuration. `core/config.py` joins them."""
