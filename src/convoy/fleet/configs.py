"""Writes the folder of a broker, a host or a client: its configuration and its credentials.

A fleet and a real deployment both come from here, so they cannot drift apart.
"""

import contextlib
import re
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from types import GenericAlias
from typing import Any, TypeVar, cast

import msgspec
import tomli_w
from msgspec import Struct

from convoy.broker.directory.entries import Location
from convoy.client.link.profile import credentials_of as credentials_of
from convoy.client.link.profile import write_profile
from convoy.errors import Refused
from convoy.host.owner.config import HostConfig
from convoy.scenario.model import toml_file
from convoy.wire.link.route import split_address
from convoy.wire.messages.admin import OPERATORS_COMPANY
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import ISSUED_FILE, Credentials, Identity
from convoy.wire.trust.key_files import lasting_secret, write_secret

T = TypeVar("T", bound=Struct)
Settings = dict[str, Any]

OPERATOR = Identity("operator", OPERATORS_COMPANY, "operator")
CREDENTIALS = "credentials"
_OWN_HOST_KEYS = ("name", "supplier", "credentials", "brokers")


def read_with_suppliers(path: Path, document: type[T], supplier: type[Struct], without: Iterable[str]) -> T:
    """Reads a file whose [suppliers.NAME] tables may hold keys of host.toml besides those of `supplier`."""
    taken = {*supplier.__struct_fields__, *_OWN_HOST_KEYS, *without}
    fields = [
        (field.name, field.type, msgspec.UNSET)
        for field in msgspec.structs.fields(HostConfig)
        if field.name not in taken
    ]
    table = msgspec.defstruct("Supplier", fields, bases=(supplier,), kw_only=True)
    suppliers: tuple[str, Any, Any] = ("suppliers", GenericAlias(dict, (str, table)), {})
    return cast(
        T, toml_file.read(path, msgspec.defstruct("File", [suppliers], bases=(document,), kw_only=True))
    )


def host_settings(section: Struct) -> Settings:
    """The keys of host.toml that are set in a supplier's table."""
    settings = _plain(msgspec.to_builtins(section, enc_hook=str))
    return {key: value for key, value in settings.items() if key in HostConfig.__struct_fields__}


def needs_vault_secret(settings: Settings) -> bool:
    return bool(settings.get("vault")) and not settings.get("vault_secret")


def _with_vault_secret(settings: Settings, authority: Authority, supplier: str) -> Settings:
    """Makes one for a vault that has none. It lies beside the root, which no broker gets."""
    if not needs_vault_secret(settings):
        return settings
    return settings | {"vault_secret": lasting_secret(authority.folder / f"vault-secret-{supplier}")}


def check_host_settings(settings: Settings, place: str) -> None:
    """Refuses now what each host would refuse at its start."""
    rest = {"name": "a", "supplier": "a", "credentials": ".", "data": ".", "brokers": {"a": "a:1"}}
    try:
        toml_file.convert(rest | settings, HostConfig, Path("host.toml"))
    except Refused as error:
        raise Refused(re.sub(r"^host\.toml", lambda _: place, str(error))) from None


def write_broker(
    folder: Path,
    authority: Authority,
    identity: Identity,
    own: Location,
    founders: Mapping[str, Location],
    settings: Settings,
) -> None:
    hostnames = {split_address(address)[0] for address in (own.address, own.public_address) if address}
    _ensure_credentials(folder / CREDENTIALS, authority, identity, sorted(hostnames))
    head = {"name": identity.name, "credentials": CREDENTIALS}
    _write(folder / "broker.toml", head | settings | {"brokers": msgspec.to_builtins(founders)})


def write_host(
    folder: Path, authority: Authority, identity: Identity, brokers: Mapping[str, str], settings: Settings
) -> None:
    _ensure_credentials(folder / CREDENTIALS, authority, identity)
    head = {"name": identity.name, "supplier": identity.company, "credentials": CREDENTIALS}
    settings = _with_vault_secret(settings, authority, identity.company)
    _write(folder / "host.toml", head | settings | {"brokers": dict(brokers)})


def write_client(
    path: Path, authority: Authority, identity: Identity, brokers: Mapping[str, str], settings: Settings
) -> None:
    _ensure_credentials(credentials_of(path), authority, identity)
    write_profile(path, brokers, settings)


def tell_brokers(authority: Authority, folders: Iterable[Path]) -> None:
    """Gives the brokers among these credentials the others' certificates, to know each before it dials."""
    held = []
    for folder in sorted(folders):
        with contextlib.suppress(Refused):  # left over, and of no use to anyone
            held.append(Credentials.load(folder))
    held = [each for each in held if each.ca == authority.ca]
    issued = [each.certificate.pem for each in held if each.identity.role != "broker"]
    for each in held:
        if each.identity.role == "broker":
            write_secret(each.folder / ISSUED_FILE, b"".join(issued))


def _ensure_credentials(
    folder: Path, authority: Authority, identity: Identity, hostnames: Sequence[str] = ()
) -> None:
    """Keeps those that fit, so that writing again neither replaces keys nor undoes a revocation."""
    with contextlib.suppress(Refused):
        held = Credentials.load(folder)
        if held.identity == identity and held.ca == authority.ca and held.certificate.serves(hostnames):
            authority.renew_if_due(held)
            return
    authority.issue(identity, folder, hostnames)


def _write(path: Path, document: Settings) -> None:
    write_secret(path, tomli_w.dumps(_plain(document)).encode())  # it may hold a password


def _plain(value: Any) -> Any:
    """The value as TOML can hold it: without None, and with paths as text."""
    if isinstance(value, dict):
        return {key: _plain(item) for key, item in value.items() if item is not None}
    return str(value) if isinstance(value, Path) else value
