"""Backups, restores, trials of them, deletions and the retention, in any order, around archives that fail."""
