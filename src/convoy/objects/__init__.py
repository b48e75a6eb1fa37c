"""Whole objects in a folder or an S3 bucket, for the vaults of suppliers and the archives of brokers.

`store` has the interface and the folder, `s3` the bucket, and `locations` says how a configuration names
either. Every call blocks, and may hang on a dead mount. So services make them in `threads`, which nobody
waits for at exit.
"""
