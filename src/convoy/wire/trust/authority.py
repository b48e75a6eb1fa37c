"""Signs credentials. See journal/keys-can-change.md.

The operator keeps the root, which every party trusts. It signs numbered intermediates. Brokers hold the
newest, and sign with that.
"""

import os
import time
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import Self, get_args

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from convoy.errors import Refused
from convoy.wire.trust.identity import (
    CA_FILE,
    DAY_S,
    ENROLMENT,
    FIRST_KEY,
    FORMER_KEY,
    LIFETIME_S,
    Certificate,
    Credentials,
    Denied,
    Identity,
    check_name,
    general_name,
    intermediate_number,
    new_key,
    point_of,
    twin_of,
)
from convoy.wire.trust.key_files import read_certificates, read_key, rewrite, write_key, write_secret
from convoy.wire.trust.revocation import Holder, Role

ROOT_KEY_FILE = "ca-key.pem"
INTERMEDIATE_FILE = "intermediate-key.pem"  # with its certificate, so that one rename replaces both

_ROOT_LIFETIME_S = 30 * LIFETIME_S
_CLOCK_SLACK_S = DAY_S


def made_at(root: x509.Certificate) -> float:
    """In Unix time."""
    return root.not_valid_before_utc.timestamp() + _CLOCK_SLACK_S


class Authority:
    """A folder's intermediate. One that 0.5.0 wrote has none, and signs with its root."""

    def __init__(self, folder: Path, key_file: str) -> None:
        self.folder = folder
        self._key = read_key(folder / key_file)
        self.ca, *twins = read_certificates(folder / CA_FILE)
        self.twin = twin_of(self.ca, twins)
        self.has_root = (folder / ROOT_KEY_FILE).exists()
        own = self.ca if key_file == ROOT_KEY_FILE else read_certificates(folder / key_file)[0]
        self.intermediate = b"" if own == self.ca else own.public_bytes(Encoding.DER)
        try:
            self.number = intermediate_number(self.intermediate, self.ca)
            if self._key.public_key() != own.public_key():
                raise Denied
        except Denied:
            raise Refused(f"{folder}: {key_file} does not belong to {CA_FILE}") from None

    @classmethod
    def load(cls, folder: Path | str) -> Self:
        folder = Path(folder)
        is_early = (folder / ROOT_KEY_FILE).exists() and not (folder / INTERMEDIATE_FILE).exists()
        return cls(folder, ROOT_KEY_FILE if is_early else INTERMEDIATE_FILE)

    @classmethod
    def create(cls, folder: Path) -> Self:
        """Makes a root and an intermediate, as far as the folder lacks them."""
        if not (folder / CA_FILE).exists():
            key, now_s = new_key(), time.time()
            name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"Convoy {os.urandom(4).hex()}")])
            period = now_s - _CLOCK_SLACK_S, now_s + _ROOT_LIFETIME_S
            root = _able_to_sign(_builder(name, name, key.public_key(), period), 1).sign(key, hashes.SHA256())
            write_key(folder / ROOT_KEY_FILE, key)
            write_secret(folder / CA_FILE, root.public_bytes(Encoding.PEM))
        authority = cls.load(folder)
        if not authority.number:
            return authority.rotate()
        if authority.has_root:
            cls(folder, ROOT_KEY_FILE)._allow_intermediates()
        return cls.load(folder)

    def _allow_intermediates(self) -> None:
        """Of a root. That of 0.5.0 allows none as Go counts them, so it gets a twin that does."""
        ca = self.ca
        if not (self.twin or ca.extensions.get_extension_for_class(x509.BasicConstraints).value.path_length):
            period = ca.not_valid_before_utc.timestamp(), ca.not_valid_after_utc.timestamp()
            builder = _able_to_sign(_builder(ca.subject, ca.subject, self._key.public_key(), period), 1)
            rewrite(self.folder / CA_FILE, ca.public_bytes(Encoding.PEM) + self._sign(builder, Encoding.PEM))

    def rotate(self) -> Self:
        """Has the root sign a new intermediate, which takes this one's place in the folder."""
        root, key, ca = Authority(self.folder, ROOT_KEY_FILE), new_key(), self.ca
        root._allow_intermediates()
        number = max(self.number + 1, int(time.time()))  # the highest, even if the folder is an old copy
        period = ca.not_valid_before_utc.timestamp(), ca.not_valid_after_utc.timestamp()
        # Under the root's own name, as the roots of 0.5.0 allow no other (RFC 5280, 4.2.1.9).
        builder = _builder(ca.subject, ca.subject, key.public_key(), period, number)
        write_key(self.folder / INTERMEDIATE_FILE, key, root._sign(_able_to_sign(builder, 0), Encoding.PEM))
        return self.load(self.folder)

    def save_for_brokers(self, folder: Path) -> None:
        """All but the root's key, which is taken away if the folder has it."""
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        if folder.samefile(self.folder):
            raise Refused(f"{folder} leads to {self.folder}, which has the root; brokers need a folder apart")
        for name in CA_FILE, INTERMEDIATE_FILE:
            write_secret(folder / name, (self.folder / name).read_bytes())
        (folder / ROOT_KEY_FILE).unlink(missing_ok=True)

    def issue(
        self, identity: Identity, folder: Path, hostnames: Iterable[str] = (), lifetime_s: float = LIFETIME_S
    ) -> Credentials:
        """Writes new credentials. A broker's `hostnames` are the names and addresses that reach it."""
        key = new_key()
        der = self.certify(identity, key.public_key(), hostnames, lifetime_s)
        credentials = Credentials(folder, key, der, self.ca, self.twin)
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
        now_s = time.time()
        subject = [
            x509.NameAttribute(NameOID.ORGANIZATION_NAME, check_name(identity.company, "company")),
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, identity.role),
            x509.NameAttribute(NameOID.COMMON_NAME, check_name(identity.name, identity.role)),
            x509.NameAttribute(NameOID.SERIAL_NUMBER, f"{now_s:.6f}"),
        ]
        # Only a broker's certificate can end a TLS connection, so no host can sit in the middle of one.
        serves = identity.role == "broker"
        purpose = ExtendedKeyUsageOID.SERVER_AUTH if serves else ExtendedKeyUsageOID.CLIENT_AUTH
        first_s, last_s = sorted([now_s, now_s if enrolled_unix_s is None else enrolled_unix_s])
        period = first_s - _CLOCK_SLACK_S, last_s + lifetime_s
        builder = (
            _builder(x509.Name(subject), self.ca.subject, key, period)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.ExtendedKeyUsage([purpose]), critical=False)
        )
        names = [general_name(hostname) for hostname in hostnames]
        if enrolment:
            names.append(x509.UniformResourceIdentifier(":".join([ENROLMENT, *enrolment])))
        if names:
            builder = builder.add_extension(x509.SubjectAlternativeName(names), critical=False)
        return self._sign(builder) + self.intermediate

    def certify_enrolled(self, holder: Holder, key: ec.EllipticCurvePublicKey) -> bytes:
        """It is valid by the cluster's time as well as by this machine's clock, which may be wrong."""
        assert holder.token_sha256
        identity = Identity(holder.role, holder.company, holder.name)
        enrolment = [holder.token_sha256, *holder.follows]
        return self.certify(identity, key, enrolment=enrolment, enrolled_unix_s=holder.issued_unix_s)

    def renew(
        self, old: Certificate, key: ec.EllipticCurvePublicKey, request_signature: bytes = b""
    ) -> bytes:
        """For the same holder. It is valid whenever the old one is, so a wrong clock takes nothing away."""
        subject = [part for part in old.x509.subject if part.oid not in (FIRST_KEY, FORMER_KEY)]
        subject.append(x509.NameAttribute(FIRST_KEY, old.holder.key_sha256))
        if old.identity.role != "broker":  # its keys end with their intermediate, so that its backups work
            subject.append(x509.NameAttribute(FORMER_KEY, (point_of(old.key) + request_signature).hex()))
        now_s = time.time()
        period = min(now_s - _CLOCK_SLACK_S, old.starts_unix_s), max(now_s + LIFETIME_S, old.expires_unix_s)
        builder = _builder(x509.Name(subject), self.ca.subject, key, period)
        for extension in old.x509.extensions:
            if not isinstance(extension.value, x509.SubjectKeyIdentifier | x509.AuthorityKeyIdentifier):
                builder = builder.add_extension(extension.value, extension.critical)
        return self._sign(builder) + self.intermediate

    def renew_if_due(self, credentials: Credentials) -> None:
        """Of credentials that lie on this machine."""
        credentials.take_twin(self.twin)
        if credentials.certificate.is_due(self.number):
            credentials.renew(self.renew(credentials.certificate, credentials.next_key()))

    def _sign(self, builder: x509.CertificateBuilder, encoding: Encoding = Encoding.DER) -> bytes:
        issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key())
        return builder.add_extension(issuer, False).sign(self._key, hashes.SHA256()).public_bytes(encoding)


def _builder(
    subject: x509.Name,
    issuer: x509.Name,
    key: ec.EllipticCurvePublicKey,
    period_unix_s: tuple[float, float],
    number: int | None = None,
) -> x509.CertificateBuilder:
    start, end = (datetime.fromtimestamp(each, UTC) for each in period_unix_s)
    builder = x509.CertificateBuilder(issuer, subject, key, number or x509.random_serial_number(), start, end)
    return builder.add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)


def _able_to_sign(builder: x509.CertificateBuilder, intermediates: int) -> x509.CertificateBuilder:
    usage = x509.KeyUsage(False, False, False, False, False, True, True, False, False)  # certificates
    return builder.add_extension(x509.BasicConstraints(True, intermediates), True).add_extension(usage, True)
