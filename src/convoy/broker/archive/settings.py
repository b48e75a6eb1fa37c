"""The key `archive`, which is the same in broker.toml, a deployment's file and a fleet's."""

import os
import threading
from contextlib import suppress
from pathlib import Path
from typing import Annotated

from msgspec import Meta, structs

from convoy.broker.archive.shelf import Shelf
from convoy.errors import Refused
from convoy.objects.locations import S3
from convoy.objects.store import DirectoryStore, Store
from convoy.scenario.model import toml_file

_Location = Annotated[str, Meta(pattern=r"\A[^\x00]+\Z")]


class Place(S3, frozen=True, kw_only=True, omit_defaults=True):
    """One archive."""

    at: _Location  # a folder, or s3://BUCKET/PREFIX

    @property
    def is_folder(self) -> bool:
        return "://" not in self.at

    @property
    def name(self) -> str:
        """For messages."""
        return f"{self.at} at {self.endpoint}" if self.endpoint else self.at

    def without_keys(self) -> "Place":
        return Place(at=self.at, endpoint=self.endpoint, region=self.region)

    def init(self, cluster: str) -> bool:
        """As `Shelf.init`. It makes a folder too, but not those above it, which may be a missing mount."""
        if self.is_folder:
            Path(self.at).mkdir(0o700, exist_ok=True)
        return Shelf(self.open(), cluster).init()

    def open(self) -> Store:
        if self.is_folder:
            return DirectoryStore(Path(self.at), durable=True)
        from convoy.objects.s3 import S3Store

        bucket, _, prefix = self.at.removeprefix("s3://").partition("/")
        try:
            return S3Store(
                bucket, prefix, endpoint=self.endpoint, region=self.region, keys=self.keys(), proxy=None,
                ca_file=None,
            )  # fmt: skip
        except (OSError, ValueError) as error:
            raise Refused(f"archive: {self.at}: {error}") from None


_LOOK_S = 3.0
Setting = _Location | Place | list[_Location | Place] | None


def places(setting: Setting, path: Path | None = None) -> list[Place]:
    """With the `path` of its file, folders are made absolute."""
    given = setting if isinstance(setting, list) else [setting] if setting else []
    found = [Place(at=each) if isinstance(each, str) else each for each in given]
    return [
        structs.replace(each, at=str(toml_file.beside(path.absolute(), each.at)))
        if path and each.is_folder
        else each
        for each in found
    ]


def with_keys(found: list[Place], keys: str) -> list[Place]:
    """`keys` has ID:SECRET for each bucket, in order, between spaces. Raises ValueError."""
    pairs, buckets = [each.partition(":") for each in keys.split()], [p for p in found if not p.is_folder]
    if len(pairs) != len(buckets) or not all(key and secret for key, _, secret in pairs):
        raise ValueError(f"must have one ID:SECRET for each bucket ({len(buckets)}), between spaces")
    own = {
        place: structs.replace(place, access_key_id=key, secret_access_key=secret)
        for place, (key, _, secret) in zip(buckets, pairs, strict=True)
    }
    return [own.get(place, place) for place in found]


def open_all(setting: Setting) -> dict[str, Store]:
    return {each.name: each.open() for each in places(setting)}


def _identity(place: Place, here: bool) -> object:
    """The same for two links to one folder, even before it is made, and for two mounts of it."""
    if not (here and place.is_folder):
        return os.path.normpath(place.at), place.endpoint
    found: list[object] = [os.path.normpath(place.at)]

    def look() -> None:
        with suppress(OSError):
            found.append(path := Path(os.path.realpath(place.at)))
            above = next(each for each in (path, *path.parents) if each.exists())
            found.append((above.stat().st_dev, above.stat().st_ino, path.relative_to(above)))

    (looking := threading.Thread(target=look, daemon=True)).start()
    looking.join(_LOOK_S)  # a broker starts with an archive that is out of order, or hangs
    return found[-1]


def check(setting: Setting, is_redundant: bool, here: bool = True) -> None:
    """Raises ValueError. Unless the brokers run `here`, their keys may be in an environment elsewhere."""
    found = places(setting)
    for each in found:
        (each if here else structs.replace(each, instance_credentials=True)).check("archive", each.at)
    if len({_identity(each, here) for each in found}) < len(found):
        raise ValueError("archive: names the same place twice")
    if len(found) == 1 and not is_redundant:
        raise ValueError(
            "archive: would hold the only copy of results. List a second one, or, if this one keeps several "
            "copies itself, add: archive_is_redundant = true"
        )
