"""The log simulator, with several brokers lost for good and written off. Run `python -m sim.write_offs`."""
