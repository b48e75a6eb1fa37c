"""The SQLite store under a broker's logs.

`sqlite_store` holds every log's records, and `disk_driver` commits many writes at once in a thread. A store
that has been put back in time looks sound, so `commit_count` and `witness` keep its count of commits
elsewhere. `damage` deals with one that fails its checks.
"""
