"""Objects in an S3 bucket. Import this module only where one is configured."""

import contextlib
import os
import re
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from datetime import timedelta
from pathlib import Path
from typing import Any, TypeVar

from obstore import store
from obstore.exceptions import BaseError

from convoy.objects.store import MOST_OBJECT_BYTES, Entry

T = TypeVar("T")

_SLOW_DOWN_S = 0.25, 0.5, 1.0, 2.0, 4.0  # the rests between tries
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


def _code(error: Exception) -> str:
    """S3's own word for it, which obstore gives only within its text."""
    return found[1] if (found := re.search(r"<Code>(\w+)</Code>", str(error))) else ""


@contextlib.contextmanager
def _as_os_errors() -> Iterator[None]:
    """FileNotFoundError is left only for a missing object, and BlockingIOError asks for fewer requests."""
    try:
        yield
    except (BaseError, FileNotFoundError) as error:
        code = _code(error)
        if isinstance(error, FileNotFoundError) and code in ("", "NoSuchKey"):
            raise
        text = ": ".join(filter(None, [code, str(error).partition("\n")[0]]))
        raise (BlockingIOError if code == "SlowDown" else OSError)(text) from error


def _patiently(request: Callable[[], T]) -> T:
    """obstore's own tries are few and quick, so that a server that is down is soon known to be."""
    for rest_s in _SLOW_DOWN_S:
        with contextlib.suppress(BlockingIOError), _as_os_errors():
            return request()
        time.sleep(rest_s)
    with _as_os_errors():
        return request()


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
        config: Any = {"region": region, "checksum_algorithm": "SHA256"}  # Object Lock requires one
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
        _patiently(lambda: self._bucket.put(key, data, use_multipart=False))

    def get(self, key: str) -> bytes | None:
        def read() -> bytes | None:
            found = self._bucket.get(key)
            return found.bytes().to_bytes() if found.meta["size"] <= MOST_OBJECT_BYTES else None

        try:
            return _patiently(read)
        except FileNotFoundError:
            return None

    def list(self, folder: str) -> Iterator[Entry]:
        with _as_os_errors():
            for some in self._bucket.list(folder):
                for meta in some:
                    if meta["path"] != folder:  # consoles make an empty object to stand for a folder
                        yield Entry(meta["path"], meta["size"], meta["last_modified"].timestamp())

    def folders(self) -> Sequence[str]:
        return _patiently(lambda: self._bucket.list_with_delimiter()["common_prefixes"])

    def delete(self, keys: Sequence[str]) -> None:
        _patiently(lambda: self._bucket.delete(list(keys)))
