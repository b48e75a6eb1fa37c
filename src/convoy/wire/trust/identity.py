"""Who a party is, and the keys and certificates that prove it."""

import datetime
import hashlib
import ipaddress
import os
import re
import tempfile
import time
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Literal, Self, get_args

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from convoy.errors import Refused
from convoy.wire.trust.revocation import Holder
from convoy.wire.trust.revocation import Role as Role
from convoy.wire.trust.write_offs import WriteOffs

InvitedRole = Literal["host", "customer", "viewer", "operator"]
PEOPLE = ("customer", "viewer", "operator")  # the roles that make requests

KEY_FILE = "key.pem"
CERTIFICATE_FILE = "certificate.pem"
CA_FILE = "ca.pem"
CA_KEY_FILE = "ca-key.pem"
ISSUED_FILE = "issued.pem"  # a broker's: the certificates of those who needed no invitation

DAY_S = 86_400
LIFETIME_S = 365 * DAY_S
RENEW_WITHIN_S = 270 * DAY_S  # so a machine that is switched off for nine months still gets back in
_CA_LIFETIME_S = 30 * LIFETIME_S
_CLOCK_SLACK_S = DAY_S
_NAME = re.compile(r"[A-Za-z0-9_][A-Za-z0-9_.-]{0,63}")
_ENROLMENT = "urn:convoy:enrolment"  # followed by the token's hash and the revocations' ids, after colons
_SIGNING = ec.ECDSA(hashes.SHA256())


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


def key_sha256(key: ec.EllipticCurvePublicKey) -> str:
    return hashlib.sha256(key.public_bytes(Encoding.X962, PublicFormat.CompressedPoint)).hexdigest()


def write_secret(path: Path, data: bytes) -> None:
    """Replaces a file in one durable step. Only its owner can read it."""
    descriptor, draft = tempfile.mkstemp(dir=path.parent, prefix=".")
    try:
        with open(descriptor, "wb") as file:
            file.write(data)
            file.flush()
            os.fsync(descriptor)
        os.replace(draft, path)
    except OSError:
        os.unlink(draft)  # or a caller that keeps trying would fill the folder
        raise


class Certificate:
    """A certificate that the cluster's authority signed."""

    def __init__(self, der: bytes, ca: x509.Certificate) -> None:
        try:
            self.x509 = x509.load_der_x509_certificate(der)
            self.x509.verify_directly_issued_by(ca)
            subject = {part.oid: str(part.value) for part in self.x509.subject}
            role = subject[NameOID.ORGANIZATIONAL_UNIT_NAME]
            company, name = subject[NameOID.ORGANIZATION_NAME], subject[NameOID.COMMON_NAME]
            self.identity = msgspec.convert({"role": role, "company": company, "name": name}, Identity)
            issued_unix_s = float(subject[NameOID.SERIAL_NUMBER])  # a renewal keeps it
        except (
            ValueError,
            TypeError,
            KeyError,
            InvalidSignature,
            UnsupportedAlgorithm,
            x509.InvalidVersion,
        ) as error:
            raise Denied("the certificate was not issued by this cluster's authority") from error
        key = self.x509.public_key()
        assert isinstance(key, ec.EllipticCurvePublicKey), "the authority certifies no other kind"
        self.key = key
        self.der = der
        self.expires_unix_s = self.x509.not_valid_after_utc.timestamp()
        self.starts_unix_s = self.x509.not_valid_before_utc.timestamp()
        token, follows = None, []
        for uri in self._other_names():
            if isinstance(uri, x509.UniformResourceIdentifier):
                token, *follows = uri.value.removeprefix(f"{_ENROLMENT}:").split(":")
        who = self.identity
        self.holder = Holder(
            who.role, who.company, who.name, key_sha256(key), issued_unix_s, token, tuple(follows)
        )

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

    def _other_names(self) -> list[x509.GeneralName]:
        lists = [each.value for each in self.x509.extensions]
        return [name for each in lists if isinstance(each, x509.SubjectAlternativeName) for name in each]

    def serves(self, hostnames: Iterable[str]) -> bool:
        return all(_general_name(hostname) in self._other_names() for hostname in hostnames)

    def due_for_renewal(self) -> bool:
        """Also if it has yet to start, as when the clock that made it was ahead."""
        return not self.starts_unix_s <= time.time() <= self.expires_unix_s - RENEW_WITHIN_S


class Credentials:
    """A folder with one party's key, its certificate, and the certificate of the authority."""

    def __init__(
        self, folder: Path, key: ec.EllipticCurvePrivateKey, der: bytes, ca: x509.Certificate
    ) -> None:
        self.folder = folder
        self.ca = ca
        self.certificate = Certificate(der, ca)
        self.identity = self.certificate.identity
        self.cluster = ca.fingerprint(hashes.SHA256()).hex()[:16]  # the folder may have served another before
        self.write_offs = WriteOffs(folder, self.cluster, shared=self.identity.role not in ("host", "broker"))
        self._key = key
        if self.certificate.key != key.public_key():
            raise Denied("the certificate belongs to another key")

    @classmethod
    def load(cls, folder: Path | str) -> Self:
        folder = Path(folder)
        key, ca = read_key(folder / KEY_FILE), _read_certificate(folder / CA_FILE)
        der = _read_certificate(folder / CERTIFICATE_FILE).public_bytes(Encoding.DER)
        try:
            return cls(folder, key, der, ca)
        except Denied as error:
            raise Refused(f"{folder / CERTIFICATE_FILE}: {error}") from None

    def save(self) -> None:
        write_key(self.folder / KEY_FILE, self._key)
        write_secret(self.folder / CA_FILE, self.ca.public_bytes(Encoding.PEM))
        self._save_certificate()  # last: a folder that has it is complete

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

    def renew(self, der: bytes) -> None:
        """Adopts a certificate of the same key and identity, if it is valid whenever this one is."""
        renewed = Credentials(self.folder, self._key, der, self.ca)
        if renewed.identity != self.identity:
            raise Denied(f"the renewed certificate is for {renewed.identity}")
        new, old = renewed.certificate, self.certificate
        if new.starts_unix_s <= old.starts_unix_s and new.expires_unix_s >= old.expires_unix_s:
            self.certificate = new
            self._save_certificate()

    def _save_certificate(self) -> None:
        write_secret(self.folder / CERTIFICATE_FILE, self.certificate.x509.public_bytes(Encoding.PEM))


class Authority:
    """The cluster's certificate authority. Only brokers and their operator hold its key."""

    def __init__(self, key: ec.EllipticCurvePrivateKey, ca: x509.Certificate) -> None:
        self.ca = ca
        self._key = key

    @classmethod
    def create(cls, folder: Path) -> Self:
        """Makes a new authority in the folder, or loads the one that is there."""
        if (folder / CA_FILE).exists():
            return cls.load(folder)
        key = new_key()
        subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"Convoy {os.urandom(4).hex()}")])
        usage = x509.KeyUsage(False, False, False, False, False, True, True, False, False)  # certificates
        builder = (
            _builder(subject, subject, key.public_key(), _CA_LIFETIME_S)
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(usage, critical=True)
        )
        authority = cls(key, builder.sign(key, hashes.SHA256()))
        authority.save(folder)
        return authority

    @classmethod
    def load(cls, folder: Path | str) -> Self:
        folder = Path(folder)
        key, ca = read_key(folder / CA_KEY_FILE), _read_certificate(folder / CA_FILE)
        if key.public_key() != ca.public_key():
            raise Refused(f"{folder}: {CA_KEY_FILE} is not the key of {CA_FILE}")
        return cls(key, ca)

    def save(self, folder: Path) -> None:
        write_key(folder / CA_KEY_FILE, self._key)
        write_secret(folder / CA_FILE, self.ca.public_bytes(Encoding.PEM))

    def issue(
        self, identity: Identity, folder: Path, hostnames: Iterable[str] = (), lifetime_s: float = LIFETIME_S
    ) -> Credentials:
        """Writes new credentials. A broker's `hostnames` are the names and addresses that reach it."""
        key = new_key()
        der = self.certify(identity, key.public_key(), hostnames, lifetime_s)
        credentials = Credentials(folder, key, der, self.ca)
        credentials.save()
        return credentials

    def certify(
        self,
        identity: Identity,
        key: ec.EllipticCurvePublicKey,
        hostnames: Iterable[str] = (),
        lifetime_s: float = LIFETIME_S,
        enrolment: Sequence[str] = (),
        enrolled_unix_s: float | None = None,
    ) -> bytes:
        assert identity.role in get_args(Role)
        subject = x509.Name(
            [
                x509.NameAttribute(NameOID.ORGANIZATION_NAME, check_name(identity.company, "company")),
                x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, identity.role),
                x509.NameAttribute(NameOID.COMMON_NAME, check_name(identity.name, identity.role)),
                x509.NameAttribute(NameOID.SERIAL_NUMBER, f"{time.time():.6f}"),
            ]
        )
        # Only a broker's certificate can end a TLS connection, so no host can sit in the middle of one.
        serves = identity.role == "broker"
        purpose = ExtendedKeyUsageOID.SERVER_AUTH if serves else ExtendedKeyUsageOID.CLIENT_AUTH
        issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key())
        builder = (
            _builder(subject, self.ca.subject, key, lifetime_s, also_unix_s=enrolled_unix_s)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.ExtendedKeyUsage([purpose]), critical=False)
            .add_extension(issuer, critical=False)
        )
        names = [_general_name(hostname) for hostname in hostnames]
        if enrolment:
            names.append(x509.UniformResourceIdentifier(":".join([_ENROLMENT, *enrolment])))
        if names:
            builder = builder.add_extension(x509.SubjectAlternativeName(names), critical=False)
        return builder.sign(self._key, hashes.SHA256()).public_bytes(Encoding.DER)

    def certify_enrolled(self, holder: Holder, key: ec.EllipticCurvePublicKey) -> bytes:
        """It is valid by the cluster's time as well as by this machine's clock, which may be wrong."""
        assert holder.token_sha256
        identity = Identity(holder.role, holder.company, holder.name)
        enrolment = [holder.token_sha256, *holder.follows]
        return self.certify(identity, key, enrolment=enrolment, enrolled_unix_s=holder.issued_unix_s)

    def renew(self, old: Certificate) -> bytes:
        """The new certificate is valid whenever the old one is, so a wrong clock takes nothing away."""
        builder = _builder(old.x509.subject, self.ca.subject, old.key, LIFETIME_S, old.x509)
        for extension in old.x509.extensions:
            if not isinstance(extension.value, x509.SubjectKeyIdentifier):
                builder = builder.add_extension(extension.value, extension.critical)
        return builder.sign(self._key, hashes.SHA256()).public_bytes(Encoding.DER)


def _builder(
    subject: x509.Name,
    issuer: x509.Name,
    key: ec.EllipticCurvePublicKey,
    lifetime_s: float,
    old: x509.Certificate | None = None,
    also_unix_s: float | None = None,
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    also = now if also_unix_s is None else datetime.datetime.fromtimestamp(also_unix_s, datetime.UTC)
    start, end = (
        min(now, also) - datetime.timedelta(seconds=_CLOCK_SLACK_S),
        max(now, also) + datetime.timedelta(seconds=lifetime_s),
    )
    if old:
        start, end = min(start, old.not_valid_before_utc), max(end, old.not_valid_after_utc)
    return x509.CertificateBuilder(
        issuer_name=issuer,
        subject_name=subject,
        public_key=key,
        serial_number=x509.random_serial_number(),
        not_valid_before=start,
        not_valid_after=end,
    ).add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)


def _general_name(hostname: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(hostname))
    except ValueError:
        return x509.DNSName(hostname)


def write_key(path: Path, key: ec.EllipticCurvePrivateKey) -> None:
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    pem = key.private_bytes(Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    write_secret(path, pem)


def read_key(path: Path) -> ec.EllipticCurvePrivateKey:
    try:
        key = serialization.load_pem_private_key(_read(path), password=None)
    except (ValueError, TypeError, UnsupportedAlgorithm):
        key = None
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise Refused(f"{path}: not an unencrypted elliptic-curve key in PEM form")
    return key


def read_issued(broker: Credentials) -> list[Holder]:
    path = broker.folder / ISSUED_FILE
    try:
        certificates = x509.load_pem_x509_certificates(_read(path)) if path.exists() else []
        return [Certificate(each.public_bytes(Encoding.DER), broker.ca).holder for each in certificates]
    except (ValueError, Denied):
        raise Refused(
            f"{path}: not this cluster's certificates; copy another broker's, or delete it"
        ) from None


def _read_certificate(path: Path) -> x509.Certificate:
    try:
        return x509.load_pem_x509_certificate(_read(path))
    except ValueError:
        raise Refused(f"{path}: not a certificate in PEM form") from None


def _read(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise Refused(f"{path}: cannot read the credentials: {error.strerror}") from None
