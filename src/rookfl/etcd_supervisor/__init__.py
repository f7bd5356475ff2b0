"""Installs and runs a coordinator's etcd member, and manages its membership."""
