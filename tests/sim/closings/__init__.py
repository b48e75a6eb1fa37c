"""A supplier's policy, on simulated brokers and hosts. Run `python -m sim.closings`."""
