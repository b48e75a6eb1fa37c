"""How a configuration file names a folder or a bucket."""

import os
import re

from msgspec import Struct

from convoy.text import quoted


class S3(Struct, frozen=True):
    """The [s3] table."""

    endpoint: str | None = None
    region: str = "us-east-1"
    access_key_id: str | None = None
    secret_access_key: str | None = None
    # Spares the owner a stored key, a gain that was not measured. Off, so that Convoy never asks a metadata
    # service or uses a role that nobody chose. Turn it on where the machine's role is meant for the bucket.
    # journal/policy-across-hosts.md has the like case of AWS variables.
    instance_credentials: bool = False

    def check(self, key: str, location: str) -> None:
        """Raises ValueError unless these settings will do for what that key of the file names."""
        if "://" in location and not re.match(r"s3://[^/]", location):
            raise ValueError(f'{key}: must be a folder or "s3://BUCKET/PREFIX", not {quoted(location)}')
        if self.endpoint and not re.match(r"https?://[^/\s]+", self.endpoint):
            raise ValueError(f's3.endpoint: must be like "https://HOST:PORT", not {quoted(self.endpoint)}')
        if location.startswith("s3://"):
            self.keys()

    def keys(self) -> tuple[str, ...] | None:
        """The key's id, its secret and any session token: all from the file, or all from the environment.

        None only if the owner chose the machine's own.
        """
        if bool(self.access_key_id) != bool(self.secret_access_key):
            raise ValueError("s3: give both access_key_id and secret_access_key, or neither")
        if self.access_key_id and self.secret_access_key:
            return self.access_key_id, self.secret_access_key
        if self.instance_credentials:
            return None
        key, secret = os.environ.get("AWS_ACCESS_KEY_ID"), os.environ.get("AWS_SECRET_ACCESS_KEY")
        if not (key and secret):
            raise ValueError(
                "s3: a bucket needs access_key_id and secret_access_key, or AWS_ACCESS_KEY_ID and "
                "AWS_SECRET_ACCESS_KEY in the environment, or instance_credentials = true"
            )
        token = os.environ.get("AWS_SESSION_TOKEN")
        return (key, secret, token) if token else (key, secret)
