"""Where hosts and clients keep their receipts."""

from pathlib import Path

import msgspec

from convoy.wire.messages.receipts import Receipts
from convoy.wire.trust.identity import Credentials
from convoy.wire.trust.key_files import write_secret


def path_of(credentials: Credentials) -> Path:
    """Beside the credentials, which outlive an emptied data folder."""
    return credentials.folder / f"receipts-{credentials.cluster}"


def read(path: Path) -> Receipts:
    """No receipts from a missing file. Raises OSError, or DecodeError for a damaged one."""
    try:
        return msgspec.msgpack.decode(path.read_bytes(), type=Receipts)
    except FileNotFoundError:
        return Receipts([])


def write(path: Path, receipts: Receipts) -> None:
    write_secret(path, msgspec.msgpack.encode(receipts))
