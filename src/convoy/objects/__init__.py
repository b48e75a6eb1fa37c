"""Whole objects in a folder or an S3 bucket, for the vaults of suppliers and the archives of brokers."""
