"""Replicated logs. No I/O and no clock."""
