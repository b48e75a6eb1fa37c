"""Opening an MDF file, also one that its logger has not finalised."""

import shutil
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import IO, Any

from asammdf import MDF
from asammdf.blocks import v4_constants
from asammdf.blocks.mdf_v3 import MDF3
from asammdf.blocks.mdf_v4 import MDF4

from convoy.errors import Refused
from convoy.scenario.read.mdf import mdf_lists

# An unfinalised MDF 4 file's flags say what was not written.
_FLAGS_AT = 60
_RECORD_COUNTS, _LAST_LENGTH, _LAST_LIST = 0x1, 0x4, 0x10
_LINKS_AT = 24  # within a block


def _close_quietly(mdf: Any) -> None:
    """The library's own finaliser prints a traceback for a file that it could not open."""
    with suppress(AttributeError):
        mdf.close()


MDF3.__del__ = MDF4.__del__ = _close_quietly


@contextmanager
def opened(path: Path) -> Iterator[Any]:
    with ExitStack() as stack:
        file: Any = stack.enter_context(path.open("rb"))
        head = file.read(mdf_lists.HEADER_AT)
        if head.startswith(b"UnFinMF") and (flags := head[_FLAGS_AT]) & (_LAST_LENGTH | _LAST_LIST):
            original, file = file, stack.enter_context(tempfile.TemporaryFile())  # the library writes to it
            original.seek(0)
            shutil.copyfileobj(original, file)
            flags = _left_to_repair(file, flags)
            file.seek(_FLAGS_AT)
            file.write(bytes([flags]))
        file.seek(0)
        # To sort a bus's frames, the library would compute formulas while it opens the file.
        mdf = stack.enter_context(MDF(file, process_bus_logging=False))
        if (
            head.startswith(b"UnFinMF")
            and head[_FLAGS_AT] & _LAST_LENGTH
            and head[_FLAGS_AT] & _RECORD_COUNTS
        ):
            _refuse_tiny_records(mdf)
        yield mdf


def _refuse_tiny_records(mdf: Any) -> None:
    """The zeros that pad a block would pass for records. Where those hold their times, time goes back."""
    for group in mdf.groups:
        has_times = any(each.channel_type == v4_constants.CHANNEL_TYPE_MASTER for each in group.channels)
        if group.channels and not has_times and 0 < group.channel_group.samples_byte_nr < mdf_lists.ALIGNMENT:
            raise Refused(
                "its logger has not finalised it, and its last records cannot be told from padding; "
                "have the logger's tool finalise it"
            )


def _left_to_repair(file: IO[bytes], flags: int) -> int:
    """The library finds the end of a plain block of records, but its repair of lists can loop for ever.

    So lists of counted records are read as they are. `mdf_records` refuses them if they lack any.
    """
    if set(_kinds_of_data(file)) <= {b"##DT"}:
        return flags & ~_LAST_LIST
    if flags & _RECORD_COUNTS:
        mdf_lists.finish(file, bool(flags & _LAST_LENGTH))
    return flags & ~(_LAST_LIST | _LAST_LENGTH)


def _kinds_of_data(file: IO[bytes]) -> Iterator[bytes]:
    """Of each data group that has any."""

    def link(block: int, number: int) -> int:
        file.seek(block + _LINKS_AT + 8 * number)
        return int.from_bytes(file.read(8), "little")

    group, seen = mdf_lists.HEADER_AT, set()
    while group := link(group, 0):
        if group in seen:
            raise Refused("its data groups form a ring; it is damaged")
        seen.add(group)
        if data := link(group, 2):
            file.seek(data)
            yield file.read(4)
