"""Reads and writes keys, certificates and other secrets."""

import os
import secrets
import shutil
import tempfile
from contextlib import suppress
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    NoEncryption,
    PrivateFormat,
    load_pem_private_key,
)

from convoy.errors import Refused
from convoy.file_io import replacing


def write_secret(path: Path, data: bytes) -> None:
    """Replaces a file in one durable step. Only its owner can read it."""
    descriptor, draft = tempfile.mkstemp(dir=path.parent, prefix=".")
    with replacing(path, Path(draft)), open(descriptor, "wb") as file:
        file.write(data)


def lasting_secret(path: Path) -> str:
    """A random one, which is made at the first call."""
    if not path.exists():
        write_secret(path, secrets.token_hex(16).encode())
    return path.read_text(errors="replace").strip() or secrets.token_hex(16)


def rewrite(path: Path, data: bytes) -> None:
    """Replaces a certificate's file. Whoever could read it still can."""
    descriptor, draft = tempfile.mkstemp(dir=path.parent, prefix=".")
    with replacing(path, Path(draft)), open(descriptor, "wb") as file:
        file.write(data)
        with suppress(OSError):
            shutil.copymode(path, draft)
            if os.name == "posix":
                os.chown(draft, -1, path.stat().st_gid)


def write_key(path: Path, key: ec.EllipticCurvePrivateKey, certificates_pem: bytes = b"") -> None:
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    pem = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    write_secret(path, pem + certificates_pem)


def read(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise Refused(f"{path}: cannot read the credentials: {error.strerror}") from None


def read_key(path: Path, content: bytes | None = None) -> ec.EllipticCurvePrivateKey:
    try:
        key = load_pem_private_key(content or read(path), password=None)
    except (ValueError, TypeError, UnsupportedAlgorithm):
        key = None
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise Refused(f"{path}: not an unencrypted elliptic-curve key in PEM form")
    return key


def read_certificates(path: Path) -> list[x509.Certificate]:
    """At least one."""
    try:
        return x509.load_pem_x509_certificates(read(path))
    except (ValueError, x509.InvalidVersion):
        raise Refused(f"{path}: not a certificate in PEM form") from None
