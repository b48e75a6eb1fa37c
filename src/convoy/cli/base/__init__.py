"""Shared options, printing, logs and views of runs."""
