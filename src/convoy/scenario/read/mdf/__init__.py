"""Recordings in ASAM MDF files, as tables."""
