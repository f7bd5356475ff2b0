"""Transactions, and their execution by etcd."""
