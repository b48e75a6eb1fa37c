"""Keeps `convoy deploy` from overwriting what somebody has changed in the files that it wrote."""

import hashlib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from convoy.errors import Refused
from convoy.text import listed
from convoy.wire.trust.key_files import write_secret

SUMS_FILE = "written.json"
_WRITTEN = (
    "machines/*/*/broker.toml",
    "machines/*/*/host.toml",
    "machines/*/systemd/convoy-*.service",
    "machines/*/timers/convoy-*.service",
    "machines/*/timers/convoy-*.timer",
    "machines/*/prune.toml",
    "customers/*.toml",
    "operator.toml",
)


def _contents(out: Path) -> dict[str, bytes]:
    return {str(path.relative_to(out)): path.read_bytes() for each in _WRITTEN for path in out.glob(each)}


def _sums(contents: dict[str, bytes]) -> dict[str, str]:
    return {name: hashlib.sha256(data).hexdigest() for name, data in contents.items()}


@contextmanager
def protected(out: Path) -> Iterator[None]:
    """Refuses if a file has been edited. Of one that has no sum, it keeps what is overwritten."""
    record, before = out / SUMS_FILE, _contents(out)
    try:
        sums = msgspec.json.decode(record.read_bytes(), type=dict[str, str]) if record.exists() else {}
    except msgspec.MsgspecError as error:
        raise Refused(f"{record}: is damaged, so delete it: {error}") from None
    if edited := sorted(name for name, now in _sums(before).items() if sums.get(name, now) != now):
        raise Refused(
            f"{out}: edits to {listed(edited)} would be lost; put those settings in the description or in a "
            "systemd drop-in, and move each such file away"
        )
    kept = {name: out / f"{name}.before-{now[:8]}" for name, now in _sums(before).items() if name not in sums}
    for name, path in kept.items():
        write_secret(path, before[name])
    record.unlink(missing_ok=True)  # or an interrupted run's files would pass for edited
    yield
    after = _contents(out)
    write_secret(record, msgspec.json.format(msgspec.json.encode(_sums(after))))
    for name, path in kept.items():
        if after[name] == before[name]:
            path.unlink()
