"""Whole brokers in sites, which are lost, retired and regrouped. Run `python -m sim.sites`."""
