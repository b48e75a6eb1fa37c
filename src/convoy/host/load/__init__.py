"""Measures what copies cost, now and in a recovery."""
