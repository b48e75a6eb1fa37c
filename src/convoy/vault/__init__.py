"""Snapshots, kept inside the supplier's network. Host side only."""
