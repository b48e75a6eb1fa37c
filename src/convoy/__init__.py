"""Convoy runs one FMI co-simulation out of models that stay on their owners' machines."""
