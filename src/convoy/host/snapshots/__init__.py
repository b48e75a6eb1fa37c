"""When snapshots are taken, and where they are kept."""
