"""Background work: balancing, re-replication, removal and retention."""
