"""Background work: balancing, re-replication, removal, archiving and retention.

Most chores are called at a period of their own, look at how things stand, and do a little. Their progress is
only in memory, so a restart or a new master costs time and nothing else. What must last, such as a deletion
or the archiving of a batch, is an entry in the directory.
"""
