"""Gives waiting runs their logs as there is room, and shares that room between companies and people."""
