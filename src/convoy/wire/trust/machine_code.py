"""The code by which an operator shows access to a broker's machine.

Brokers that were restored have forgotten whom they revoked since, so credentials alone must not end their
doubt. A broker draws a new code at every start, so no backup has one that works.
"""

import hashlib
import re
from contextlib import suppress
from pathlib import Path

from convoy.wire.trust.identity import Credentials

CODE_BYTES = 12


def path_of(folder: Path, credentials: Credentials) -> Path:
    """The name is fixed, so that a broker can have a client read no other file, and no other cluster's."""
    return folder / f"machine-code-{credentials.cluster}"


def read(folder: str, credentials: Credentials) -> str:
    """Empty unless this is that broker's machine, and this user may read its files."""
    with suppress(OSError, ValueError):
        code = path_of(Path(folder), credentials).read_text().strip()
        if re.fullmatch(f"[0-9a-f]{{{2 * CODE_BYTES}}}", code):
            return code
    return ""


def digest(code: str) -> bytes:
    return hashlib.sha256(code.encode()).digest()[:16]
