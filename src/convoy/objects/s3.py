"""Objects in an S3 bucket. Import this module only where one is configured."""

import contextlib
import os
import threading
from collections.abc import Iterator, Sequence
from datetime import timedelta
from pathlib import Path
from typing import Any

from obstore import store
from obstore.exceptions import BaseError

from convoy.objects.store import MOST_OBJECT_BYTES, Entry

_ROLE_VARIABLES = ("AWS_CONTAINER_", "AWS_ROLE_", "AWS_WEB_IDENTITY_")  # how a platform hands out a role
_environment_lock = threading.Lock()


@contextlib.contextmanager
def _hidden_variables(own_role: bool, no_proxy: bool) -> Iterator[None]:
    """obstore reads every AWS variable as it makes a client, and has no switch for that.

    They are hidden from native code only: `os.environ` stays whole for other threads.
    """
    with _environment_lock:
        hidden = {
            name: value
            for name, value in os.environ.items()
            if (name.upper().startswith("AWS_") and not (own_role and name.startswith(_ROLE_VARIABLES)))
            or (no_proxy and name.upper().endswith("_PROXY"))
        }
        for name in hidden:
            os.unsetenv(name)
        try:
            yield
        finally:
            for name, value in hidden.items():
                os.putenv(name, value)


@contextlib.contextmanager
def _as_os_errors() -> Iterator[None]:
    try:
        yield
    except BaseError as error:
        raise OSError(str(error).partition("\n")[0]) from error


class S3Store:
    """Objects below one prefix of a bucket."""

    def __init__(
        self,
        bucket: str,
        prefix: str,
        *,
        endpoint: str | None,
        region: str,
        keys: tuple[str, ...] | None,
        proxy: str | None,
        ca_file: Path | None,
    ) -> None:
        """With `keys` None, it uses the machine's role. With `proxy` None, the environment's proxy."""
        config: Any = {"region": region}
        client: Any = {"connect_timeout": "3s", "timeout": "60s"}
        if keys:
            config.update(zip(("access_key_id", "secret_access_key", "session_token"), keys, strict=False))
        if endpoint:
            config["endpoint"] = endpoint
            client["allow_http"] = endpoint.startswith("http://")
        if proxy:
            client["proxy_url"] = proxy
        if ca_file:
            client["root_certificate"] = ca_file.read_bytes()
        with _as_os_errors(), _hidden_variables(own_role=keys is None, no_proxy=proxy == ""):
            self._bucket = store.S3Store(
                bucket,
                prefix=prefix,
                config=config,
                client_options=client,
                retry_config={"max_retries": 2, "retry_timeout": timedelta(seconds=5)},
            )

    def put(self, key: str, data: bytes) -> None:
        with _as_os_errors():
            self._bucket.put(key, data, use_multipart=False)

    def get(self, key: str) -> bytes | None:
        try:
            with _as_os_errors():
                found = self._bucket.get(key)
                return found.bytes().to_bytes() if found.meta["size"] <= MOST_OBJECT_BYTES else None
        except FileNotFoundError:
            return None

    def list(self, folder: str) -> Iterator[Entry]:
        with _as_os_errors():
            for some in self._bucket.list(folder):
                for meta in some:
                    yield Entry(meta["path"], meta["size"], meta["last_modified"].timestamp())

    def delete(self, keys: Sequence[str]) -> None:
        with _as_os_errors():
            self._bucket.delete(list(keys))
