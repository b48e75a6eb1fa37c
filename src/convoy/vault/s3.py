"""A vault in an S3 bucket. Import this module only where one is configured."""

import contextlib
from collections.abc import Iterator, Sequence
from datetime import timedelta
from pathlib import Path
from typing import Any

from obstore import store
from obstore.exceptions import BaseError

from convoy.vault.store import Entry


@contextlib.contextmanager
def _as_os_errors() -> Iterator[None]:
    try:
        yield
    except BaseError as error:
        raise OSError(str(error).partition("\n")[0]) from error


class S3Store:
    def __init__(
        self,
        bucket: str,
        prefix: str,
        *,
        endpoint: str | None,
        region: str,
        keys: tuple[str, str] | None,
        proxy: str | None,
        ca_file: Path | None,
    ) -> None:
        """With `keys` None, the client looks for the machine's own credentials, as AWS's tools do."""
        config: Any = {"region": region}
        client: Any = {"connect_timeout": "3s", "timeout": "60s"}
        if keys:
            config["access_key_id"], config["secret_access_key"] = keys
        if endpoint:
            config["endpoint"] = endpoint
            client["allow_http"] = endpoint.startswith("http://")
        if proxy:
            client["proxy_url"] = proxy
        if ca_file:
            client["root_certificate"] = ca_file.read_bytes()
        with _as_os_errors():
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
                return self._bucket.get(key).bytes().to_bytes()
        except FileNotFoundError:
            return None

    def list(self, folder: str) -> Sequence[Entry]:
        with _as_os_errors():
            found = self._bucket.list(folder).collect()
        return [Entry(meta["path"], meta["size"], meta["last_modified"].timestamp()) for meta in found]

    def delete(self, keys: Sequence[str]) -> None:
        with _as_os_errors():
            self._bucket.delete(list(keys))
