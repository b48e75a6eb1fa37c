"""The log simulator, with more disks lost than a log can bear. Run `python -m sim.disaster`."""
