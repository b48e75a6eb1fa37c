"""Results from a plain loop on this machine, for someone who holds all of a scenario's FMUs."""
