# 5351: The prune timer had the brokers' key

**Found** by a review of the operator's tools.

**How it showed.** The manual says that the brokers' key to a bucket needs no right to delete. With such a key in `broker.toml`, the timer could never remove a file.

**Cause.** The service reads that file, whose keys go before the environment's.

**Fix.** `prune` takes keys from `CONVOY_PRUNE_KEYS` first, and the service reads that from a file that only root need read. A key in the deployment's files would have been readable by the brokers.

**Test.** `test_it_prunes_with_its_own_keys`.
