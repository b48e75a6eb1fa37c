"""Plans the system calls by which loader.c turns itself into a runner, new or restored."""

import os
import resource
import signal
import socket
import struct
from collections.abc import Mapping
from importlib.machinery import EXTENSION_SUFFIXES
from pathlib import Path

from convoy.fmi import _native
from convoy.fmi.runner import variables
from convoy.fmi.runner.calls import NUMBERS

LOADER = Path(__file__).with_name("_loader" + EXTENSION_SUFFIXES[0])
PAGE_BYTES = 4096
CONTROL_FD, SCRIPT_FD = _native.CONTROL_FD, _native.SCRIPT_FD
FOLDER_FD, PROGRAM_FD = _native.FOLDER_FD, _native.PROGRAM_FD
FIRST_FREE_FD = 3
# A runner knows its folder by this name wherever that lies, so the paths in its memory hold on any host.
FOLDER = f"/proc/self/fd/{FOLDER_FD}"
PROGRAM = f"/proc/self/fd/{PROGRAM_FD}"
READ, WRITE, EXECUTE = 1, 2, 4

# Addresses, all far from where the kernel puts mappings. No image holds what lies in the first two ranges.
_LOADER = range(0x200000, 0x400000)
_OWN = range(_native.SCRIPT_AT, _native.OWN_END)
PROGRESS_AT = _native.PROGRESS_AT
_STACK_TOP, INTERPRETER_AT, HEAP_AT, _CEILING = 2 << 38, 3 << 38, 4 << 38, (1 << 47) - PAGE_BYTES
TEXTS_END = _STACK_TOP - 8  # of those in the first stack. Their size lies there
MAPPINGS_TOP = _native.MAPPINGS_TOP

_INTERPRETER = "/lib64/ld-linux-x86-64.so.2"  # as the ABI has it
_STACK_BYTES = range(8 << 20, 1 << 30)
_SKIPPED_STACK_BYTES = (2 << 20) + (64 << 10)  # above the models' part: the first stack
_PRIVATE_AND_FIXED, _ANONYMOUS_AND_UNRESERVED = 0x12, 0x4020
_PR_SET_PDEATHSIG, _PR_SET_NAME, _PR_SET_MM, _PR_SET_MM_MAP, _PR_SET_NO_NEW_PRIVS = 1, 15, 35, 14, 38
_SET_MODE_FILTER, _NEW_LISTENER, _KEEP_SPECULATION = 1, 8, 4
_LOADABLE = 1

Argument = int | str | bytes | Path


def is_models(address: int) -> bool:
    """Whether an image holds what is mapped there."""
    return address < _CEILING and address not in _LOADER and address not in _OWN


def shown(folder: Path, path: Path | str) -> str:
    """The name by which a runner knows something in its folder."""
    return FOLDER + str(path).removeprefix(str(folder))


def _words(*values: int) -> bytes:
    return struct.pack(f"{len(values)}q", *values)


def line(name: str, *arguments: int) -> bytes:
    return _words(NUMBERS[name], *arguments, *(0, 0, 0, 0, 0, _native.OWN_CALL_MARK)[len(arguments) :])


class Script:
    """It begins by emptying the process, but for the loader, and installing the guard's filter."""

    def __init__(self, seccomp_filter: bytes) -> None:
        self._lines = bytearray()
        self._just_closed: tuple[Argument, int] | None = None  # a mapped file, and where that line ends
        self._data = bytearray(8)  # it begins with the offset of the lines
        self.call("prctl", _PR_SET_PDEATHSIG, signal.SIGKILL)
        self.call("prctl", _PR_SET_NAME, "convoy-runner")
        self.call("munmap", _LOADER.stop, _OWN.start - _LOADER.stop)
        self.call("munmap", _OWN.stop, _CEILING - _OWN.stop)
        self.map(MAPPINGS_TOP, _CEILING, 0)
        self.map(_LOADER.stop - PAGE_BYTES, _LOADER.stop, READ | WRITE)
        self.call("close_range", FIRST_FREE_FD, CONTROL_FD - 1)
        self.call("close_range", PROGRAM_FD + 1, -1)
        self._guard(seccomp_filter)

    def call(self, name: str, *arguments: Argument) -> None:
        """Texts and bytes are passed by their addresses."""
        self._lines += line(name, *map(self._put, arguments))

    def _put(self, value: Argument) -> int:
        if isinstance(value, int):
            return value
        address = _OWN.start + len(self._data)
        self._data += os.fsencode(value)
        self._data += bytes(8 - len(self._data) % 8)
        return address

    def write(self, address: int, data: bytes) -> None:
        self.call("pread64", SCRIPT_FD, address, len(data), self._put(data) - _OWN.start)

    def map(
        self, start: int, end: int, protection: int, file: Argument | None = None, offset: int = 0
    ) -> None:
        if file is None:
            self.call(
                "mmap", start, end - start, protection, _PRIVATE_AND_FIXED | _ANONYMOUS_AND_UNRESERVED, -1, 0
            )
            return
        if self._just_closed == (file, len(self._lines)):
            del self._lines[-len(line("close")) :]
        else:
            self.call("open", file, os.O_RDONLY)
        self.call("mmap", start, end - start, protection, _PRIVATE_AND_FIXED, FIRST_FREE_FD, offset)
        self.call("close", FIRST_FREE_FD)
        self._just_closed = file, len(self._lines)

    def end_heap_at(self, end: int) -> None:
        """Or `brk` would move the loader's heap. This form of the call needs no privilege."""
        code, data, heap = (INTERPRETER_AT, INTERPRETER_AT + 1), (HEAP_AT, HEAP_AT), (HEAP_AT, end)
        layout = _words(*code, *data, *heap, *[_STACK_TOP - 8] * 5, 0) + struct.pack("Ii", 0, -1)
        self.call("prctl", _PR_SET_MM, _PR_SET_MM_MAP, layout, len(layout))

    def finish(self, entry: int, stack: int = 0) -> bytes:
        """It ends with a jump. With no `stack`, it lends one."""
        self.call("dup3", PROGRAM_FD, SCRIPT_FD)  # no model may get that number, as images leave it out
        self._lines += _words(-1, stack or _LOADER.stop - 8, entry)
        self._data[:8] = _words(len(self._data))
        return bytes(self._data + self._lines)

    def _guard(self, seccomp_filter: bytes) -> None:
        """Installs the filter, and sends the worker its listener."""
        self.call("prctl", _PR_SET_NO_NEW_PRIVS, 1)
        program = _words(len(seccomp_filter) // 8, self._put(seccomp_filter))
        self.call("seccomp", _SET_MODE_FILTER, _NEW_LISTENER | _KEEP_SPECULATION, program)
        rights = struct.pack(
            "qiii4x", socket.CMSG_LEN(4), socket.SOL_SOCKET, socket.SCM_RIGHTS, FIRST_FREE_FD
        )
        one_byte = self._put(_words(_OWN.start, 1))
        self.call("sendmsg", CONTROL_FD, _words(0, 0, one_byte, 1, self._put(rights), len(rights), 0))
        self.call("close", FIRST_FREE_FD)


def to_start(script: Script, arguments: list[str], environment: Mapping[str, str]) -> bytes:
    """Does what `execve` does, but maps no vdso: that is the kernel's code, and could not leave its host."""
    with open(_INTERPRETER, "rb") as file:
        head = file.read(PAGE_BYTES)
    entry, table, count = struct.unpack_from("24xQQ16xH", head)
    for kind, flags, offset, at, _, stored, size, _ in struct.iter_unpack("II6Q", head[table:][: 56 * count]):
        if kind == _LOADABLE:
            at, protection = INTERPRETER_AT + at, READ | flags & WRITE | EXECUTE * (flags & 1)
            script.map(at & -PAGE_BYTES, at + size, protection)
            script.map(at & -PAGE_BYTES, at + stored, protection, _INTERPRETER, offset & -PAGE_BYTES)
            if size > stored:
                script.write(at + stored, bytes(-(at + stored) % PAGE_BYTES))
    # AT_PHDR, AT_PHENT, AT_PHNUM, AT_PAGESZ, AT_ENTRY, AT_CLKTCK and AT_SECURE
    facts = {
        3: INTERPRETER_AT + table,
        4: 56,
        5: count,
        6: PAGE_BYTES,
        9: INTERPRETER_AT + entry,
        17: 100,
        23: 0,
    }
    stack = _first_stack([_INTERPRETER, PROGRAM, *arguments], environment, facts)
    limit = resource.getrlimit(resource.RLIMIT_STACK)[0] % (1 << 64) & -PAGE_BYTES
    stack_bytes = min(max(limit, _STACK_BYTES.start), _STACK_BYTES.stop) + _SKIPPED_STACK_BYTES
    script.map(_STACK_TOP - stack_bytes, _STACK_TOP, READ | WRITE)
    script.write(_STACK_TOP - len(stack), stack)
    script.call("munmap", MAPPINGS_TOP, _native.STARTING_END - MAPPINGS_TOP)
    script.end_heap_at(HEAP_AT)
    script.call("chdir", FOLDER)
    return script.finish(INTERPRETER_AT + entry, _STACK_TOP - len(stack))


def _first_stack(arguments: list[str], environment: Mapping[str, str], facts: dict[int, int]) -> bytes:
    """As the ABI lays it out: the arguments' count, pointers to them and to the environment, and facts."""
    marked = [(variables.READ, text) for text in ("sixteen bytes...", "x86_64", *arguments)]
    marked += [(variables.first_mark(name), f"{name}={value}") for name, value in environment.items()]
    texts, addresses = b"", []
    for mark, text in marked:
        texts = mark + os.fsencode(text) + b"\0" + texts
        addresses.append(TEXTS_END - len(texts) + len(mark))
    texts += _words(len(texts))
    random, platform, *rest = addresses
    pairs = (word for pair in (facts | {25: random, 15: platform, 0: 0}).items() for word in pair)
    pointers = _words(len(arguments), *rest[: len(arguments)], 0, *rest[len(arguments) :], 0, *pairs)
    return pointers + bytes(-(len(pointers) + len(texts)) % 16) + texts
