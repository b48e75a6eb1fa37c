"""Backups, trial restores, recoveries, deletions, the retention and damage, in any order."""
