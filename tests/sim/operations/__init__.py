"""Whole brokers under an operator who removes, replaces and restores them. Run `python -m sim.operations`."""
