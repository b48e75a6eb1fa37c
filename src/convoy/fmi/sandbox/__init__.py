"""Keeps instances apart from each other and from their host."""
