"""Describes a new model, and tests it in fresh processes."""
