"""Checks a scenario against the models on offer, and makes its plan."""
