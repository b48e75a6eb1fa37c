"""Reads scenario files and sweeps."""
