"""Making a scenario from an SSP 1.0 or 2.0 system. The FMUs in a package are never opened."""
