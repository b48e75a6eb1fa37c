"""Loading and stepping FMUs. Host side only."""
