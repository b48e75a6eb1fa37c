"""The file that tells a client where the brokers are and who it is."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

from convoy.errors import Refused
from convoy.scenario.model import toml_file
from convoy.scenario.model.definition import at
from convoy.wire.link.route import split_address
from convoy.wire.trust.key_files import write_secret


class Profile(Struct, frozen=True):
    """The contents of profile.toml."""

    credentials: Path  # a folder
    brokers: Annotated[dict[str, str], Meta(min_length=1)]  # name: "host:port"
    proxy: str | None = None
    ca_file: Path | None = None


def load(path: str | os.PathLike[str] | None = None) -> Profile:
    """The profile at `path`, or else the one that CONVOY_PROFILE names."""
    path = path or os.environ.get("CONVOY_PROFILE")
    if not path:
        raise Refused(
            "no profile says where the brokers are; set CONVOY_PROFILE or pass --profile "
            "(`convoy fleet up` writes DIR/profile.toml)"
        )
    profile = toml_file.read(Path(path), Profile)
    for name, address in profile.brokers.items():
        with at(f"{path}: brokers.{name}"):
            split_address(address)
    return profile


def credentials_of(profile: Path) -> Path:
    return profile.with_name(f"{profile.stem}-credentials")


def write_profile(path: Path, brokers: Mapping[str, str], settings: Mapping[str, str | Path | None]) -> None:
    import tomli_w

    given = {key: str(value) for key, value in settings.items() if value is not None}
    document = {"credentials": credentials_of(path).name, **given, "brokers": dict(brokers)}
    write_secret(path, tomli_w.dumps(document).encode())  # it may hold a password
