"""Who a party is, and the keys and certificates that prove it."""

import hashlib
import ipaddress
import re
import time
from collections.abc import Iterable
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import Literal, Self

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from cryptography.x509.oid import NameOID

from convoy.errors import Refused
from convoy.file_io import locked, sync_folder
from convoy.wire.trust.key_files import read, read_certificates, read_key, rewrite, write_key, write_secret
from convoy.wire.trust.revocation import Holder, Key
from convoy.wire.trust.revocation import Role as Role

InvitedRole = Literal["host", "customer", "viewer", "operator"]
PEOPLE = ("customer", "viewer", "operator")  # the roles that make requests

KEY_FILE = "key.pem"
CERTIFICATE_FILE = "certificate.pem"
CA_FILE = "ca.pem"
ISSUED_FILE = "issued.pem"  # a broker's: the certificates of those who needed no invitation
_RENEWAL_LOCK = ".renewal-lock"

DAY_S = 86_400
LIFETIME_S = 365 * DAY_S
RENEW_WITHIN_S = 270 * DAY_S  # so a machine that is switched off for nine months still gets back in
_NAME = re.compile(r"[A-Za-z0-9_][A-Za-z0-9_.-]{0,63}")
ENROLMENT = "urn:convoy:enrolment"  # followed by the token's hash and the revocations' ids, after colons
FIRST_KEY = NameOID.DN_QUALIFIER  # in a renewed certificate: the hash of the key that its holder is known by
FORMER_KEY = (
    NameOID.PSEUDONYM
)  # likewise, in hex: the key that it replaces, then any signature of its request
_POINT_BYTES = 33
_SIGNING = ec.ECDSA(hashes.SHA256())
_UNSOUND = ValueError, TypeError, KeyError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion
_FOREIGN = "the certificate was not issued by this cluster's authority"


class Denied(Refused):
    """One side of a connection would not accept the other. Dialling again will not help."""


class Barred(Denied):
    """A broker that has proven itself says that these credentials are revoked."""


class Identity(msgspec.Struct, frozen=True):
    """What a certificate says about its holder."""

    role: Role
    company: str
    name: str

    def __str__(self) -> str:
        return f"{self.role} {self.name} of {self.company}"


def check_name(name: str, what: str) -> str:
    """Names end up in certificates, paths and logs, so they are kept plain."""
    if not _NAME.fullmatch(name):
        raise Refused(
            f"{what} {name[:80]!r} is not a valid name; use 1 to 64 letters, digits, '_', '-' or '.', "
            "and do not start with '-' or '.'"
        )
    return name


def new_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())  # browsers accept no Ed25519 certificate


def point_of(key: ec.EllipticCurvePublicKey) -> bytes:
    return key.public_bytes(Encoding.X962, PublicFormat.CompressedPoint)


def from_point(point: bytes) -> ec.EllipticCurvePublicKey:
    try:
        return ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), point)
    except ValueError:
        raise Denied("the key is not a P-256 point") from None


def key_sha256(key: ec.EllipticCurvePublicKey) -> str:
    return hashlib.sha256(point_of(key)).hexdigest()


@lru_cache(maxsize=64)
def _issuer(intermediate: bytes, ca: x509.Certificate) -> x509.Certificate:
    """Of all that the root signs, only an intermediate has the root's name and another key."""
    if not intermediate:
        return ca
    with suppress(*_UNSOUND):
        issuer = x509.load_der_x509_certificate(intermediate)
        issuer.verify_directly_issued_by(ca)
        if issuer.subject == ca.subject and issuer.public_key() != ca.public_key():
            return issuer
    raise Denied(_FOREIGN)


def twin_of(ca: x509.Certificate, others: Iterable[x509.Certificate]) -> bytes:
    """As PEM, any second certificate that the root has made of itself. Only other TLS clients use it."""
    for each in others:
        with suppress(*_UNSOUND):
            each.verify_directly_issued_by(ca)
            if each.subject == ca.subject and each.public_key() == ca.public_key() and each != ca:
                return each.public_bytes(Encoding.PEM)
    return b""


def intermediate_number(intermediate: bytes, ca: x509.Certificate) -> int:
    """A later one has a higher number. Without one it is 0: the root itself signed, as until 0.5.0."""
    return _issuer(intermediate, ca).serial_number if intermediate else 0


class Certificate:
    """A certificate that the cluster's authority signed. In `der`, its intermediate's follows it."""

    def __init__(self, der: bytes, ca: x509.Certificate) -> None:
        end = 4 + int.from_bytes(der[2:4])  # DER's length, for 256 to 65,535 bytes
        self.intermediate = der[end:]
        self._issuer, self.number = _issuer(self.intermediate, ca), intermediate_number(self.intermediate, ca)
        try:
            self.x509 = x509.load_der_x509_certificate(der[:end])
            self.x509.verify_directly_issued_by(self._issuer)
            subject = {part.oid: str(part.value) for part in self.x509.subject}
            role = subject[NameOID.ORGANIZATIONAL_UNIT_NAME]
            company, name = subject[NameOID.ORGANIZATION_NAME], subject[NameOID.COMMON_NAME]
            self.identity = msgspec.convert({"role": role, "company": company, "name": name}, Identity)
            issued_unix_s = float(subject[NameOID.SERIAL_NUMBER])  # a renewal keeps it
            former = bytes.fromhex(subject.get(FORMER_KEY, ""))
        except _UNSOUND as error:
            raise Denied(_FOREIGN) from error
        key = self.x509.public_key()
        assert isinstance(key, ec.EllipticCurvePublicKey), "the authority certifies no other kind"
        self.key = key
        self.der = der
        self.former_key = from_point(former[:_POINT_BYTES]) if former else None
        self.request_signature = former[_POINT_BYTES:]  # none if the operator has renewed it
        self.expires_unix_s = self.x509.not_valid_after_utc.timestamp()
        self.starts_unix_s = self.x509.not_valid_before_utc.timestamp()
        self.recency = self.number, self.expires_unix_s, -self.starts_unix_s  # each renewal raises it
        token, follows = None, []
        for uri in self._other_names():
            if isinstance(uri, x509.UniformResourceIdentifier):
                token, *follows = uri.value.removeprefix(f"{ENROLMENT}:").split(":")
        who, first_key = self.identity, subject.get(FIRST_KEY) or key_sha256(key)
        self.holder = Holder(who.role, who.company, who.name, first_key, issued_unix_s, token, tuple(follows))

    def check_proof(self, signature: bytes, statement: bytes) -> None:
        """Checks that the certificate is current, and that its holder signed the statement."""
        if time.time() > self.expires_unix_s:
            raise Denied(
                f"the certificate of {self.identity} expired on {self.x509.not_valid_after_utc:%Y-%m-%d}; "
                "check the clock, or ask the operator for a new invitation"
            )
        self.check_signature(signature, statement)

    def check_signature(self, signature: bytes, statement: bytes) -> None:
        try:
            self.key.verify(signature, statement, _SIGNING)
        except InvalidSignature:
            raise Denied(f"the proof was not signed with the key of {self.identity}") from None

    def was_asked_for(self, statement: bytes) -> bool:
        """Whether the key that it replaces has signed that request for it."""
        with suppress(InvalidSignature):
            if self.former_key:
                self.former_key.verify(self.request_signature, statement, _SIGNING)
                return True
        return False

    def _other_names(self) -> list[x509.GeneralName]:
        lists = [each.value for each in self.x509.extensions]
        return [name for each in lists if isinstance(each, x509.SubjectAlternativeName) for name in each]

    def serves(self, hostnames: Iterable[str]) -> bool:
        return all(general_name(hostname) in self._other_names() for hostname in hostnames)

    def is_due(self, newest: int) -> bool:
        """For renewal by that intermediate. Also if it has yet to start, as when a clock was ahead."""
        is_fresh = self.starts_unix_s <= time.time() <= self.expires_unix_s - RENEW_WITHIN_S
        return self.number < newest or (self.number == newest and not is_fresh)

    def why_void(self) -> str:
        is_broker = self.identity.role == "broker"
        advice = "give it the new `authority` folder" if is_broker else "ask the operator for an invitation"
        return f"the certificate of {self.identity} is from an intermediate that was replaced; {advice}"

    def why_replaced(self) -> str:
        advice = "" if self.holder.token_sha256 else "to run `convoy deploy` again for a new key, or "
        return (
            f"the key of {self.identity} was replaced, as another copy of these credentials has renewed it; "
            f"use that copy, or ask the operator {advice}to revoke the name and invite it again"
        )

    def record(self, has_root: bool = False) -> Key:
        who, keys = self.identity, (self.holder.key_sha256, key_sha256(self.key))
        return Key(who.role, who.company, who.name, *keys, self.expires_unix_s, self.number, has_root)

    @property
    def pem(self) -> bytes:
        chain = [self.x509, self._issuer] if self.intermediate else [self.x509]
        return b"".join(each.public_bytes(Encoding.PEM) for each in chain)


class Credentials:
    """A folder with one party's key, its certificate, and the certificate of the authority."""

    def __init__(
        self,
        folder: Path,
        key: ec.EllipticCurvePrivateKey,
        der: bytes,
        ca: x509.Certificate,
        twin: bytes = b"",
    ) -> None:
        self.folder = folder
        self.ca = ca
        self.twin = twin  # see `twin_of`
        self.certificate = Certificate(der, ca)
        self.identity = self.certificate.identity
        self.cluster = cluster_of(ca)  # the folder may have served another before
        self._key = key
        self._next_key: ec.EllipticCurvePrivateKey | None = None
        self.oldest = 0  # the number of the first intermediate that is not known to be void
        self._oldest_path = folder / f"intermediate-{self.cluster}"
        self.read_oldest()
        if self.certificate.key != key.public_key():
            raise Denied("the certificate belongs to another key")

    @classmethod
    def load(cls, folder: Path | str) -> Self:
        folder = Path(folder)
        content = read(folder / KEY_FILE)
        key, (ca, *twins) = read_key(folder / KEY_FILE, content), read_certificates(folder / CA_FILE)
        path = _certificate_path(folder, content)
        try:
            return cls(folder, key, _joined(read_certificates(path)), ca, twin_of(ca, twins))
        except Denied as error:
            if content != read(folder / KEY_FILE):  # another program has just renewed it
                return cls.load(folder)
            raise Refused(f"{path}: {error}") from None

    @property
    def certificate_path(self) -> Path:
        return _certificate_path(self.folder, read(self.folder / KEY_FILE))

    def save(self) -> None:
        write_key(self.folder / KEY_FILE, self._key)
        write_secret(self.folder / CA_FILE, self.ca.public_bytes(Encoding.PEM) + self.twin)
        write_secret(self.folder / CERTIFICATE_FILE, self.certificate.pem)  # last: then it is complete

    def take_twin(self, pem: bytes) -> None:
        """Adds the root's twin to its file. Where that fails, it is offered again at the next connection."""
        with suppress(OSError, *_UNSOUND):
            if pem and not self.twin and (twin := twin_of(self.ca, x509.load_pem_x509_certificates(pem))):
                rewrite(self.folder / CA_FILE, self.ca.public_bytes(Encoding.PEM) + twin)
                self.twin = twin

    def sign(self, statement: bytes) -> bytes:
        return self._key.sign(statement, _SIGNING)

    def signing_broker(self, certificate: bytes, signature: bytes, statement: bytes) -> str | None:
        """The broker of this cluster that signed the statement, however long ago."""
        try:
            signer = Certificate(certificate, self.ca)
            signer.check_signature(signature, statement)
        except Denied:
            return None
        return signer.identity.name if signer.identity.role == "broker" else None

    def next_key(self) -> ec.EllipticCurvePublicKey:
        """The one to be certified at the next renewal, however many brokers are asked."""
        self._next_key = self._next_key or new_key()
        return self._next_key.public_key()

    def renew(self, der: bytes) -> None:
        """Changes to the next key, if this is its certificate, and is valid whenever the present one is."""
        new, old, key = Certificate(der, self.ca), self.certificate, self._next_key
        if new.holder != old.holder:
            raise Denied(f"the renewed certificate is for {new.identity}")
        lasts = new.starts_unix_s <= old.starts_unix_s and new.expires_unix_s >= old.expires_unix_s
        if not (key and new.key == key.public_key() and lasts and new.number >= old.number):
            return
        if self.identity.role == "broker":  # a member's unsaved key would void its saved one
            self._take(new, key)
        with locked(self.folder / _RENEWAL_LOCK):
            if not self.reload():
                write_key(self.folder / KEY_FILE, key, new.pem)  # together, so that no crash parts the two
                self._take(new, key)
                sync_folder(self.folder)
                rewrite(self.folder / CERTIFICATE_FILE, new.pem)  # from now on only a copy, for other tools

    def reload(self) -> bool:
        """Takes up a later key, if another program has saved one in the folder."""
        with suppress(Refused):
            saved = self.load(self.folder)
            found, own = saved.certificate, self.certificate
            if found.holder == own.holder and found.recency > own.recency:
                self._take(found, saved._key)
                return True
        return False

    def _take(self, certificate: Certificate, key: ec.EllipticCurvePrivateKey) -> None:
        self.certificate, self._key, self._next_key = certificate, key, None

    def read_oldest(self) -> None:
        with suppress(OSError, ValueError):
            self.oldest = max(self.oldest, int(self._oldest_path.read_bytes()))

    def void_before(self, number: int) -> None:
        """Believes no more in brokers whose certificates come from earlier intermediates."""
        if number > self.oldest:
            self.oldest = number
            with suppress(OSError):  # then it hears that again at its next start
                write_secret(self._oldest_path, b"%d" % number)


def cluster_of(ca: x509.Certificate) -> str:
    """A cluster's id, from its root."""
    return ca.fingerprint(hashes.SHA256()).hex()[:16]


def _certificate_path(folder: Path, key_file: bytes) -> Path:
    """From the first renewal on, the certificate that counts lies in its key's file."""
    return folder / (KEY_FILE if b"BEGIN CERTIFICATE" in key_file else CERTIFICATE_FILE)


def _joined(chain: Iterable[x509.Certificate]) -> bytes:
    return b"".join(each.public_bytes(Encoding.DER) for each in chain)


def general_name(hostname: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(hostname))
    except ValueError:
        return x509.DNSName(hostname)


def read_issued(broker: Credentials) -> list[Certificate]:
    path, chains = broker.folder / ISSUED_FILE, list[list[x509.Certificate]]()
    try:
        for each in read_certificates(path) if path.exists() else []:
            chains.append([*chains.pop(), each] if chains and each.subject == broker.ca.subject else [each])
        return [Certificate(_joined(chain), broker.ca) for chain in chains]
    except (ValueError, Refused):
        raise Refused(
            f"{path}: not this cluster's certificates; copy another broker's, or delete it"
        ) from None
