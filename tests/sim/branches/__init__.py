"""Runs that start from earlier ones, on simulated brokers and hosts. Run `python -m sim.branches`."""
