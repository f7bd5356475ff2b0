"""Tokens, tickets, key rings and certificates."""
