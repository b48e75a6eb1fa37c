"""An image: a runner between two commands, as a file. It is executable code, so restore only one you trust.

It holds the pages that are no file's, what the kernel keeps for the process, and the files that the instance
has changed. Of its libraries and its other files it has only checksums, and these must match at a restore.
The file is `_MAGIC`, those pages and files, a `Contents`, that one's offset, and a checksum of all before.
"""

import os
import re
import signal
import stat
import struct
from collections.abc import Callable, Iterator
from functools import cache, lru_cache
from pathlib import Path
from typing import NamedTuple

import msgspec
import xxhash
from msgspec import Struct
from msgspec.structs import replace

from convoy import spare_room
from convoy.errors import ConvoyError, Refused
from convoy.fmi.runner import continuity, faults, guard, own_folder, purity, script, variables
from convoy.fmi.runner.own_folder import Checksums, Entry, Span, Writer
from convoy.fmi.runner.process import PROGRAM, Runner
from convoy.fmi.runner.script import FIRST_FREE_FD, PAGE_BYTES, Script

BLANK = "convoy-blank"  # the name of a file in memory; see ready.py
_MAGIC = b"convoy-image-4\0\0"
_TRAILER = struct.Struct("<QQ")
_KERNEL = struct.Struct("qq2q8s24s")  # then each signal's action; see tell_kernel_state in runner.c
_THREAD_HEAD_BYTES = 1024  # of glibc's `struct pthread`, whose `tid` lies at 720
_HAS_HUGE_PAGES = os.path.isdir("/sys/kernel/mm/transparent_hugepage")
_HUGE_PAGE_BYTES, _MADV_NOHUGEPAGE = 2 << 20, 15
_PRIVATE_RUN = re.compile(b"\1\1{0,4095}")  # of pages. A literal first byte makes the search far quicker
_KNOWN_MAPPINGS = 1024  # runners have most of theirs in common
_READ_BYTES = 64 << 10  # so that they stay in the CPU's cache, and malloc maps no fresh pages
_OF_THE_HOST = Checksums()  # one for all runners, as each has libc
_DELETED = " (deleted)"
_ZEROS = bytes(PAGE_BYTES)
# By the top byte of a page's entry in `pagemap`: it is present or swapped, and is not its file's own page.
_IS_PRIVATE = bytes(bool(top & 0xC0) and not top & 0x20 for top in range(256))
# Those of /proc/cpuinfo's flags by which programs pick their code.
_INSTRUCTIONS = re.compile(
    r"s?sse.*|pni|avx.*|amx.*|fma4?|f16c|bmi\d|abm|popcnt|movbe|adx"
    r"|v?aes|v?pclmulqdq|sha_ni|gfni|rtm|xsavec?|rdrand|rdseed"
)


class NoImage(ConvoyError):
    """None can be taken just now. The reason may name files, so it is for the model's owner alone."""


class Region(Struct, array_like=True):
    """A mapping."""

    start: int
    end: int
    protection: int
    file: str | None  # files have the names by which the runner knows them
    offset: int
    pages: list[tuple[int, Span]]  # by address


class Descriptor(Struct, array_like=True):
    """An open file."""

    number: int
    file: str
    flags: int
    position: int


class Contents(Struct):
    """All of an image but its pages and its files' bytes."""

    note: bytes  # of the caller's
    instructions: frozenset[str]  # that the CPU had, and the libraries may have chosen to use
    checksums: dict[str, int]  # of the host's files that are mapped or open
    entry: int
    identity: guard.Identity
    kernel: bytes
    regions: list[Region]
    descriptors: list[Descriptor]
    closed: list[int]  # of the standard streams
    working_folder: str
    umask: int
    folder: list[Entry]
    deleted: list[Entry]  # but still open. They have names only during a restore
    memory_sum: int | None = None  # of a pure runner


def is_image(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(len(_MAGIC)) == _MAGIC


@cache
def _instructions() -> frozenset[str]:
    with open("/proc/cpuinfo") as lines:
        flags = next(line for line in lines if line.startswith("flags"))
    return frozenset(filter(_INSTRUCTIONS.fullmatch, flags.split()))


def write(runner: Runner, checksums: Checksums, note: bytes, path: Path, stays_here: bool = False) -> None:
    """The runner notices nothing. One that `stays_here` has all its variables. Raises NoImage and OSError."""
    process, pure = f"/proc/{runner.pid}", None if runner.purity.problem else _MemorySum()
    with spare_room.new_file(path) as file:
        out = Writer(file)
        out.add(_MAGIC)
        out.fill_page()
        kernel = runner.ask(b"")
        texts = b"" if stays_here else variables.without_unread(_first_texts(process))

        def add(address: int, data: bytes) -> Span:
            if pure:
                pure.add(address, data)
            return out.add(_with_texts(data, address, texts))

        regions = list(_regions(runner, process, add))
        numbers = sorted(map(int, os.listdir(f"{process}/fd")))
        deleted: dict[int, Entry] = {}  # by inode
        descriptors = list(_descriptors(runner, process, numbers, deleted, out))
        mapped = _hosts_checksums({each.file for each in regions})
        contents = Contents(
            note,
            _instructions(),
            mapped | _hosts_checksums({each.file for each in descriptors}),
            runner.entry,
            runner.identity,
            kernel,
            regions,
            descriptors,
            [number for number in range(FIRST_FREE_FD) if number not in numbers],
            _name(runner, os.readlink(f"{process}/cwd")),
            int(Path(process, "status").read_text().partition("Umask:")[2].split()[0], 8),
            own_folder.pack_folder(runner.folder, checksums, out),
            list(deleted.values()),
            pure.finish(mapped) if pure else None,
        )
        encoded = msgspec.msgpack.encode(contents)
        out.add(bytes(-(file.tell() + len(encoded) + _TRAILER.size) % PAGE_BYTES))  # others may follow it
        offset, _ = out.add(encoded)
        out.add(offset.to_bytes(8, "little"))
        file.write(out.checksum.intdigest().to_bytes(8, "little"))


def _first_texts(process: str) -> bytes:
    with open(f"{process}/mem", "rb", 0) as memory:
        size = int.from_bytes(_read(memory.fileno(), 8, script.TEXTS_END), "little")
        return _read(memory.fileno(), size, script.TEXTS_END - size)


def _with_texts(data: bytes, address: int, texts: bytes) -> bytes:
    """Some memory, with `texts` in the place of any part of the first stack's that it has."""
    offset = script.TEXTS_END - len(texts) - address
    start, end = max(offset, 0), min(offset + len(texts), len(data))
    return data[:start] + texts[start - offset : end - offset] + data[end:] if start < end else data


def _hosts_checksums(files: set[str | None]) -> dict[str, int]:
    hosts = (name for name in files if name and not name.startswith((script.FOLDER, "/dev/")))
    return {name: _OF_THE_HOST.of(_on_this_host(name)) for name in sorted(hosts)}


class _MemorySum:
    """Of all that a pure runner can read. Pages of zeros count as absent."""

    def __init__(self) -> None:
        self._checksum = xxhash.xxh3_64(seed=purity.this_host())

    def add(self, address: int, data: bytes) -> Span:
        for at in range(0, len(data), PAGE_BYTES):
            if (page := data[at : at + PAGE_BYTES]) != _ZEROS:
                self._checksum.update((address + at).to_bytes(8) + page)
        return 0, len(data)

    def finish(self, mapped_files: dict[str, int]) -> int:
        self._checksum.update(msgspec.msgpack.encode(mapped_files))
        return self._checksum.intdigest()


def memory_sum(runner: Runner) -> int:
    """As `Contents` has it. Raises NoImage and OSError."""
    pure = _MemorySum()
    files = {each.file for each in _regions(runner, f"/proc/{runner.pid}", pure.add)}
    return pure.finish(_hosts_checksums(files))


def thread_id_address(runner: Runner, contents: Contents) -> int:
    """Where libc keeps that of a runner that has just loaded it. Raises NoImage and OSError."""
    thread_block: int = _KERNEL.unpack_from(contents.kernel)[1]
    with open(f"/proc/{runner.pid}/mem", "rb", 0) as memory:
        words = memoryview(_read(memory.fileno(), _THREAD_HEAD_BYTES, thread_block)).cast("i").tolist()
    if words.count(runner.pid) != 1:
        raise NoImage("its thread's number was not found")
    return thread_block + 4 * words.index(runner.pid)


def _name(runner: Runner, path: str) -> str:
    if path.endswith(_DELETED) or not path.isprintable() or "\\" in path:  # /proc escapes some characters
        raise NoImage(f"it uses {path!a}")
    if f"{path}/".startswith(f"{runner.folder}/"):
        return script.shown(runner.folder, path)
    return script.PROGRAM if path == _real_program() else path


@cache
def _real_program() -> str:
    return os.path.realpath(PROGRAM)


def _on_this_host(name: str) -> str:
    return _real_program() if name == script.PROGRAM else name


def _read(memory_fd: int, size: int, address: int) -> bytes:
    if len(data := os.pread(memory_fd, size, address)) != size:
        raise NoImage("some of its memory cannot be read")
    return data


class _Mapping(NamedTuple):
    """A line of /proc/PID/maps."""

    start: int
    end: int
    protection: int
    path: str | None
    offset: int
    is_whole: bool = False  # an image holds all its pages


@lru_cache(maxsize=_KNOWN_MAPPINGS)
def _mapping(line: bytes) -> _Mapping | None:
    """None unless an image holds it."""
    span, rights, offset, _, inode, *path = os.fsdecode(line).split(maxsplit=5)
    start, end = (int(each, 16) for each in span.split("-"))
    end = min(end, script.MAPPINGS_TOP) if rights == "---p" else end
    if start >= end or not script.is_models(start):
        return None
    protection = sum(1 << bit for bit in range(3) if rights[bit] != "-")
    if path == [f"/memfd:{BLANK}{_DELETED}"]:  # no other host has that
        return _Mapping(start, end, protection, None, int(offset, 16), is_whole=True)
    return _Mapping(start, end, protection, None if inode == "0" else path[0], int(offset, 16))


def _private_pages(page_map_fd: int, start: int, end: int) -> bytes:
    """A byte for each page, which is 1 if an image must hold it."""
    entries = os.pread(page_map_fd, (end - start) // PAGE_BYTES * 8, start // PAGE_BYTES * 8)
    if len(entries) * PAGE_BYTES != (end - start) * 8:
        raise NoImage("its map of pages is too large to read")
    return entries[7::8].translate(_IS_PRIVATE)


def _regions(runner: Runner, process: str, add: Callable[[int, bytes], Span]) -> Iterator[Region]:
    """`add` gets their private pages, with their addresses."""
    with open(f"{process}/maps", "rb", 0) as maps:
        mappings = list(filter(None, map(_mapping, maps.readall().split(b"\n")[:-1])))
    names = {path: path and _name(runner, path) for path in {each.path for each in mappings}}
    with open(f"{process}/mem", "rb", 0) as memory, open(f"{process}/pagemap", "rb", 0) as page_map:
        for start, end, protection, path, offset, is_whole in mappings:
            private, pages = _private_pages(page_map.fileno(), start, end), []
            for run in _PRIVATE_RUN.finditer(b"\1" * len(private) if is_whole else private):
                at, stop = start + run.start() * PAGE_BYTES, start + run.end() * PAGE_BYTES
                offsets = [
                    add(first, _read(memory.fileno(), min(_READ_BYTES, stop - first), first))[0]
                    for first in range(at, stop, _READ_BYTES)
                ]
                pages.append((at, (offsets[0], stop - at)))
            yield Region(start, end, protection, names[path], offset, pages)


def _descriptors(
    runner: Runner, process: str, numbers: list[int], deleted: dict[int, Entry], out: Writer
) -> Iterator[Descriptor]:
    for number in numbers:
        if script.CONTROL_FD <= number <= script.PROGRAM_FD:
            continue
        found = os.stat(link := f"{process}/fd/{number}")
        if number in runner.inherited and os.path.samestat(found, runner.inherited[number]):
            continue
        path = Path(os.readlink(link))
        _, position, _, flags, *_ = Path(f"{process}/fdinfo/{number}").read_text().split()
        if int(position) and (stat.S_ISDIR(found.st_mode) or path.parts[1] in ("proc", "sys")):
            raise NoImage(f"it is half way through {path}")
        if stat.S_ISREG(found.st_mode) and not found.st_nlink:
            path = runner.folder / f"deleted-{found.st_ino}"
            if found.st_ino not in deleted:
                content = out.add_file(link)
                deleted[found.st_ino] = Entry(path.name.encode(), found.st_mode, found.st_mtime_ns, content)
        yield Descriptor(number, _name(runner, str(path)), int(flags, 8), int(position))


def contents_of(path: Path) -> Contents:
    """Raises Refused if the image is damaged."""
    with path.open("rb") as file:
        left, checksum = os.fstat(file.fileno()).st_size - 8, xxhash.xxh3_64()
        while left > 0 and (data := file.read(min(left, 1 << 20))):
            checksum.update(data)
            left -= len(data)
        if file.read() != checksum.intdigest().to_bytes(8, "little") or not is_image(path):
            raise Refused(f"{path}: the image is damaged")
        end = file.seek(-_TRAILER.size, os.SEEK_END)
        offset = file.seek(_TRAILER.unpack(file.read())[0])
        return msgspec.msgpack.decode(file.read(end - offset), type=Contents)


def read(path: Path) -> Contents:
    """Raises Refused if the image is damaged, or cannot run on this host."""
    contents = contents_of(path)
    if unlike := contents.instructions ^ _instructions():  # ld.so has sized its register saves by these too
        raise Refused(f"the image is from a CPU that differs in {', '.join(sorted(unlike))}")
    if contents.identity.readings:
        continuity.check(contents.identity.readings)
    for name, expected in contents.checksums.items():
        if not os.path.isfile(here := _on_this_host(name)) or _OF_THE_HOST.of(here) != expected:
            raise Refused(f"the image is from a host with another {here}")
    return contents


def restore(
    path: Path, contents: Contents, pristine: Path, checksums: Checksums, folder: Path, traps_cpuid: bool
) -> Runner:
    """`pristine` has its unchanged files. `folder` is that, or empty. Raises Refused and OSError."""
    identity, entries = contents.identity, contents.folder + contents.deleted
    readings = identity.readings
    assert readings
    is_watched = identity.pure_on == purity.this_host() and continuity.can_trap_cpuid()
    plan = Script(continuity.filter_for(readings) + purity.FILTER * is_watched + guard.FILTER)
    with path.open("rb") as file:
        own_folder.unpack_folder(entries, file, pristine, checksums, folder)
    plan_memory(plan, contents.regions, path.resolve())
    plan_kernel(plan, contents.kernel)
    plan.call("chdir", contents.working_folder)
    plan.call("umask", contents.umask)
    faults.set_traps(
        plan, has_cpuid=not (is_watched and traps_cpuid) and readings.cpu == continuity.this_cpu()
    )
    # Each is opened as the first free one, and then moved. So that one comes last.
    for each in sorted(contents.descriptors, key=lambda each: each.number == FIRST_FREE_FD):
        _plan_descriptor(plan, each)
    for number in contents.closed:
        plan.call("close", number)
    runner = Runner(folder, plan.finish(contents.entry), identity, is_watched)
    with runner.ending_on_error():
        own_folder.set_modes_and_times(entries, folder)
        for entry in contents.deleted:
            (folder / entry.path.decode()).unlink()
    return runner


def plan_blank_memory(plan: Script, regions: list[Region], path: Path) -> None:
    """From the image BLANK. Its runners share the pages that they only read, as of libc's edited code."""
    fixed = [each for each in regions if not each.protection & script.WRITE]
    plan_memory(plan, [replace(each, pages=[]) if each in fixed else each for each in regions], path)
    for each in fixed:
        for address, (offset, size) in each.pages:
            plan.map(address, address + size, each.protection, path, offset)


def plan_memory(plan: Script, regions: list[Region], path: Path) -> None:
    for each in regions:
        protection = script.READ | script.WRITE if each.pages else each.protection
        plan.map(each.start, each.end, protection, each.file, each.offset)
        is_sparse = sum(size for _, (_, size) in each.pages) < _HUGE_PAGE_BYTES <= each.end - each.start
        if is_sparse and protection and _HAS_HUGE_PAGES:  # or each unit's stack and heap could take one
            plan.call("madvise", each.start, each.end - each.start, _MADV_NOHUGEPAGE)
    plan.call("open", path, os.O_RDONLY)
    for each in regions:
        for address, (offset, size) in each.pages:
            plan.call("pread64", FIRST_FREE_FD, address, size, offset)
        if each.pages:
            plan.call("mprotect", each.start, each.end - each.start, each.protection)
    plan.call("close", FIRST_FREE_FD)


def _action(kernel: bytes, signal_number: int) -> bytes:
    size = len(faults.NO_ACTION)
    return kernel[_KERNEL.size + (signal_number - 1) * size :][:size]


def plan_kernel(plan: Script, kernel: bytes) -> None:
    heap_end, thread_block, *robust_list, blocked, signal_stack = _KERNEL.unpack_from(kernel)
    plan.end_heap_at(heap_end)
    plan.call("arch_prctl", 0x1002, thread_block)  # ARCH_SET_FS
    plan.call("set_robust_list", *robust_list)
    for number in range(1, signal.NSIG):
        if number != signal.SIGSEGV and any(action := _action(kernel, number)):
            plan.call("rt_sigaction", number, action, 0, len(blocked))
    plan.call("sigaltstack", signal_stack, 0)
    plan.call("rt_sigprocmask", signal.SIG_SETMASK, blocked, 0, len(blocked))


def _plan_descriptor(plan: Script, descriptor: Descriptor) -> None:
    closes_at_exec = descriptor.flags & os.O_CLOEXEC
    name = descriptor.file + "/." * (descriptor.file == script.FOLDER)  # a link, and it may have O_NOFOLLOW
    plan.call("open", name, descriptor.flags)  # the kernel has kept none that makes or empties a file
    if descriptor.position:
        plan.call("lseek", FIRST_FREE_FD, descriptor.position, os.SEEK_SET)
    if descriptor.number != FIRST_FREE_FD:
        plan.call("dup3", FIRST_FREE_FD, descriptor.number, closes_at_exec)
        plan.call("close", FIRST_FREE_FD)
