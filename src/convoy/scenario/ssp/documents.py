"""The XML files of an SSP system, in a package or in a folder, and the references between them."""

import lzma
import math
import posixpath
import sys
import zipfile
import zlib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import IO, NamedTuple
from urllib.parse import unquote

from lxml import etree

from convoy.errors import Refused
from convoy.scenario.model import limits, toml_file
from convoy.text import printable, quoted, suggestion

_DEFAULT_SYSTEM = "SystemStructure.ssd"
_INNER_PACKAGE_BYTES = 1 << 30
_ZIP_ERRORS = (zipfile.BadZipFile, zlib.error, lzma.LZMAError, EOFError, OSError, RuntimeError, ValueError)


class Place(NamedTuple):
    """A file in a folder or a package."""

    root: Path | zipfile.ZipFile
    name: str
    label: str  # what precedes the name in messages

    def __str__(self) -> str:
        return printable(self.label + self.name)

    def beside(self, uri: str) -> "Place":
        """The file that a relative reference names. It cannot lie outside the folder or the package."""
        relative = unquote(uri.partition("#")[0]).replace("\\", "/")
        name = posixpath.normpath(posixpath.join(posixpath.dirname(self.name), relative))
        if ":" in relative or name.split("/")[0] in ("", ".."):
            raise Refused(f"{quoted(uri)} lies outside the system's package or folder; copy the file into it")
        return self._replace(name=name)


class XmlNode(NamedTuple):
    """An XML element that knows its place. Namespaces are ignored, since exporters differ on them."""

    element: etree._Element
    place: Place

    def __str__(self) -> str:
        return f"{self.place}: line {self.element.sourceline}"

    @property
    def tag(self) -> str:
        return str(self.element.tag).rpartition("}")[2]

    def all(self, path: str) -> list["XmlNode"]:
        """The elements along a path such as "Connectors/Connector"."""
        steps = "/".join(step if step in (".", "") else "{*}" + step for step in path.split("/"))
        return [XmlNode(element, self.place) for element in self.element.iterfind(steps)]

    def first(self, path: str) -> "XmlNode | None":
        return next(iter(self.all(path)), None)

    def top(self) -> "XmlNode":
        return XmlNode(self.element.getroottree().getroot(), self.place)

    def get(self, attribute: str, default: str = "") -> str:
        return self.element.get(attribute, default)

    def need(self, attribute: str) -> str:
        if (text := self.element.get(attribute)) is None:
            raise Refused(f"{self}: {self.tag} lacks the attribute {attribute}")
        return text

    def flag(self, attribute: str) -> bool:
        return self.truth(self.get(attribute, "false"))

    def truth(self, text: str) -> bool:
        if text.strip().lower() not in ("true", "false", "1", "0"):
            raise Refused(f"{self}: {quoted(text)} is neither true nor false")
        return text.strip().lower() in ("true", "1")

    def number(self, text: str, may_be_infinite: bool = False) -> float:
        try:
            if math.isfinite(number := float(text)) or may_be_infinite:
                return number
        except ValueError:
            pass
        raise Refused(f"{self}: {quoted(text)} is not a finite number")

    def integer(self, text: str) -> int:
        try:
            return int(text)
        except ValueError:
            raise Refused(f"{self}: {quoted(text)} is not a whole number") from None


class Documents(ExitStack):
    """Reads each file once, and closes the packages when it is done."""

    def __init__(self) -> None:
        super().__init__()
        self._read: dict[Place, XmlNode] = {}
        self._packages: dict[Place, zipfile.ZipFile] = {}

    def system_description(self, place: Place, variant: str = "") -> XmlNode:
        """An .ssd file, or the one that `variant` names in an .ssp package."""
        if place.name.lower().endswith(".ssp"):
            place = self._inside(place, variant or _DEFAULT_SYSTEM)
        elif variant:
            raise Refused(f"{place}: is not a package, so it has no variant {quoted(variant)}")
        return self.read(place, "SystemStructureDescription")

    def read(self, place: Place, tag: str) -> XmlNode:
        """A file's root element, which must be a `tag`."""
        if place not in self._read:
            self._read[place] = XmlNode(_parsed(_contents(place), place), place)
        root = self._read[place]
        if root.tag != tag:
            raise Refused(f"{place}: holds a {quoted(root.tag)}, not the {tag} that is needed here")
        return root

    def follow(self, referrer: XmlNode, within: XmlNode | None = None) -> Place:
        """The file that an element's `source` names: beside its own file, or in the component `within`."""
        try:
            base = referrer.place.beside(within.need("source")) if within else referrer.place
            if within and base.name.lower().endswith((".fmu", ".ssp")):
                base = self._inside(base, "")
            return base.beside(referrer.need("source"))
        except Refused as error:
            raise Refused(f"{referrer}: {error}") from None

    def fingerprint(self, component: XmlNode) -> tuple[int, int] | None:
        """The size and the checksum of a component's file, if it is there. A package's directory has both."""
        with suppress(Refused, OSError):
            place = self.follow(component)
            if isinstance(place.root, zipfile.ZipFile):
                member = _member(place.root, place, sys.maxsize)
                return member.file_size, member.CRC
            if (path := place.root / place.name).is_file():
                checksum = 0
                with path.open("rb") as file:
                    while block := file.read(1 << 20):
                        checksum = zlib.crc32(block, checksum)
                    return file.tell(), checksum
        return None

    def _inside(self, archive: Place, name: str) -> Place:
        if archive not in self._packages:
            with _unpacking(archive):
                self._packages[archive] = self.enter_context(zipfile.ZipFile(self._open_package(archive)))
        return Place(self._packages[archive], name, f"{archive}: ")

    def _open_package(self, place: Place) -> Path | IO[bytes]:
        if isinstance(place.root, Path):
            return place.root / place.name
        return self.enter_context(place.root.open(_member(place.root, place, _INNER_PACKAGE_BYTES)))


def on_disk(path: Path) -> Place:
    """The place of a file that a person named."""
    return Place(path.parent, path.name, str(path).removesuffix(path.name))


@contextmanager
def _unpacking(place: Place) -> Iterator[None]:
    try:
        yield
    except _ZIP_ERRORS as error:
        raise Refused(f"{place}: cannot be unpacked: {printable(str(error))}") from None


def _member(package: zipfile.ZipFile, place: Place, limit_bytes: int) -> zipfile.ZipInfo:
    members = {posixpath.normpath(each.filename.replace("\\", "/")): each for each in package.infolist()}
    if place.name not in members:
        raise Refused(f"{place}: is not in the package{suggestion(place.name, members)}")
    if members[place.name].file_size > limit_bytes:
        raise Refused(f"{place}: is larger than the limit of {limit_bytes >> 20} MiB")
    return members[place.name]


def _contents(place: Place) -> bytes:
    if place.name.lower().endswith(".fmu"):
        raise Refused(f"{place}: is an FMU; give an .ssp or .ssd file, and have a host offer the FMU")
    if isinstance(place.root, Path):
        return toml_file.read_bytes(place.root / place.name, limits.SSP_FILE_BYTES)
    member = _member(place.root, place, limits.SSP_FILE_BYTES)
    with _unpacking(place), place.root.open(member) as file:
        return file.read(limits.SSP_FILE_BYTES)


def _parsed(data: bytes, place: Place) -> etree._Element:
    parser = etree.XMLParser(resolve_entities=False, no_network=True, remove_comments=True, remove_pis=True)
    try:
        return etree.fromstring(data.lstrip(), parser)
    except etree.XMLSyntaxError as error:
        raise Refused(f"{place}: is not valid XML: {printable(error.msg)}") from None
