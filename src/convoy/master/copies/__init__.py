"""The copies of a run's groups: made and replaced (`crew`), fed, repeated, sampled and blamed."""
