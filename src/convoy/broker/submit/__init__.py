"""Resolves submitted scenarios, and saves them as one batch."""
