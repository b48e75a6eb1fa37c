"""The copies of a run's groups: made and replaced (`supervisor`), fed, repeated, sampled and blamed."""
