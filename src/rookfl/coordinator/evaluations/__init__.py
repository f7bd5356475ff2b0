"""Evaluations: the queue of a job, and the operator API."""
