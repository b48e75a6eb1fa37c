"""One run's values, and their export."""
