# 5351: The prune timer has the brokers' key (open)

**Found** by a review of the operator's tools.

**How it shows.** By reading: the manual says that the brokers' key to a bucket needs no right to delete. With such a key in `broker.toml`, the timer can never remove a file.

**Cause.** `_write_pruner` in `fleet/deploy.py` gives the service that file as its `--config`.

**Fix.** None yet. The service should have a key of its own.

**Test.** None.
