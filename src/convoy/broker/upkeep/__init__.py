"""Background work: balancing, re-replication, removal, archiving and retention."""
