"""The process that reads an uploaded form's scenarios, as `convoy submit` would read them from a disk.

It takes the form on standard input, and an empty folder as its argument. It writes the packed scenarios,
or a refusal.
"""

import email.policy
import os
import posixpath
import resource
import sys
from pathlib import Path

from convoy.errors import Refused
from convoy.scenario.model import limits, toml_file
from convoy.scenario.read.file import load_all
from convoy.text import quoted
from convoy.wire.formats.packed_batch import pack_scenarios

# The readers of other formats are large native libraries, and some follow names to further files.
_SUFFIXES = (".toml", ".csv", ".tsv", ".txt")
_MOST_FILES = 1000
_MEMORY_BYTES = 2 << 30
_NICENESS = 5


class Upload:
    """The files of one form, side by side in the working folder."""

    def __init__(self, form: bytes) -> None:
        self.scenarios: list[Path] = []
        self.overlays: list[str] = []  # each as `--set` takes it
        self._places: dict[str, str | None] = {}  # by file name: where the sender has it, once that is known
        message = email.message_from_bytes(form, policy=email.policy.HTTP)
        if message.get_content_type() != "multipart/form-data" or message.defects:
            raise Refused("send a whole multipart/form-data body, as `curl -F scenario=@FILE.toml` does")
        for part in message.iter_parts():
            field, content = (
                part.get_param("name", header="content-disposition"),
                part.get_payload(decode=True),
            )
            name = _base_name(part.get_filename(""))
            if field == "set" and isinstance(content, bytes):
                try:
                    self.overlays.append(content.decode())
                except UnicodeDecodeError:
                    raise Refused("a part `set` is not UTF-8 text") from None
                continue
            if field not in ("scenario", "file") or not name or not isinstance(content, bytes):
                raise Refused("each part of the form must be a file with its name, as `scenario` or `file`")
            self._add(name, content, field == "scenario")
        if not self.scenarios:
            raise Refused("the form has no part `scenario`")

    def _add(self, name: str, content: bytes, is_scenario: bool) -> None:
        limits.require(len(self._places) + 1, _MOST_FILES, "files")
        if not name.isprintable() or len(name.encode()) > limits.NAME_BYTES:
            raise Refused(f"{quoted(name)} is not a file name")
        if Path(name).suffix.lower() not in _SUFFIXES:
            raise Refused(f"{name}: only {', '.join(_SUFFIXES)} files can be sent; use `convoy submit`")
        if name in self._places:
            raise Refused(f"two files are named {name}; rename one")
        Path(name).write_bytes(content)
        self._places[name] = name if is_scenario else None
        self.scenarios += [Path(name)] * is_scenario

    def find(self, within: Path, written: str) -> Path:
        """The file that a name in another one stands for. It is never one of this machine's."""
        name = _base_name(written)
        if name not in self._places:
            raise Refused(f"{within}: {quoted(written)} was not sent; add it to the form as a `file`")
        place = posixpath.normpath(
            posixpath.join(posixpath.dirname(self._places.get(within.name) or ""), written)
        )
        if self._places[name] not in (None, place):
            raise Refused(f"{quoted(self._places[name])} and {quoted(place)} have one file name; rename one")
        self._places[name] = place
        return Path(name)


def _base_name(path: str) -> str:
    return posixpath.basename(path.replace("\\", "/"))


def _read() -> bytes:
    try:
        upload = Upload(sys.stdin.buffer.read())
        toml_file.finder.set(upload.find)
        return pack_scenarios(load_all(upload.scenarios, upload.overlays))
    except MemoryError:
        pass  # the error holds on to what took the memory
    raise Refused(f"the files cannot be read in {_MEMORY_BYTES >> 30} GiB of memory; use `convoy submit`")


if __name__ == "__main__":
    os.chdir(sys.argv[1])
    os.nice(_NICENESS)
    if not 0 <= resource.getrlimit(resource.RLIMIT_DATA)[0] <= _MEMORY_BYTES:
        resource.setrlimit(resource.RLIMIT_DATA, (_MEMORY_BYTES, _MEMORY_BYTES))
    try:
        sys.stdout.buffer.write(_read())
    except Refused as error:
        sys.stdout.buffer.write(str(error).encode(errors="backslashreplace"))
        sys.exit(error.exit_status)
