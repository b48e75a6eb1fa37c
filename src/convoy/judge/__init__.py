"""Checks and figures over saved rows, worked out beside a broker."""
