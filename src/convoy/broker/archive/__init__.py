"""The files of ended batches, in folders or buckets. docs/archive.md says what users can rely on.

Brokers only add. Each cluster writes in a folder of its own, which an operator makes (`shelf`). A batch is a
few ZIP files and an index, each named by its SHA-256 (`files`), so two writers never disagree about a name,
and damage always shows. `upkeep.archivist` writes them, and the directory then records the index: the
batch's seal. From there on `reader` answers for the batch. `stores` keeps a slow archive from blocking it.

The directory alone says what is deleted or expired. Brokers add a tombstone for each such thing, so that
`contents` can read an archive with no directory, when a cluster is recovered. Only `pruning`, which an
operator runs, removes files.
"""
