"""The copies of a run's groups: made, fed, replaced and blamed."""
