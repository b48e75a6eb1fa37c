"""Stepping, scouting and placement of runs. No I/O and no clock."""
