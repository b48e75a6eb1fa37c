"""The files of ended batches, in folders or buckets. `upkeep.archivist` puts them there."""
