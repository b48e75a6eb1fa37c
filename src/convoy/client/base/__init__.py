"""Whole files, threads and quantities in words."""
