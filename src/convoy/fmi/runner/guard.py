"""Holds a runner, from its birth, to system calls that leave all its state in its memory and its folder.

Only what is known to do so is allowed. Any other call is not carried out, and raises Uncontained.
This is for careless models, and is no sandbox for hostile ones.

A pause restarts a call, even one that has just been answered, and nothing tells that from the next call.
So every answer here must be safe to give twice.
"""

import errno
import fcntl
import mmap
import os
import signal
import stat
import struct
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import xxhash
from msgspec import Struct
from msgspec.structs import replace

from convoy.fmi._native import FIRST_STAMP_S, LAST_STAMP_S, THROUGH_LIBC
from convoy.fmi.package.checksums import MODIFIED_NS
from convoy.fmi.runner import bpf, faults, purity, script
from convoy.fmi.runner.calls import ALLOWED, ALLOWED_IF, is_allowed, name_of
from convoy.fmi.runner.calls import Uncontained as Uncontained
from convoy.fmi.runner.continuity import Broken, Continuity, Readings
from convoy.fmi.runner.file_numbers import FileNumbers, SavedNumbers
from convoy.fmi.sandbox import trouble

_DEVICES = ("/dev/null", "/dev/zero", "/dev/random", "/dev/urandom")
_NOT_THE_HOSTS = ("/proc/", "/dev/")  # what lies here tells of this process, or is no plain file
_ABOVE_ITS_FOLDER = {str(each) for each in Path(script.FOLDER).parents[:-1]}  # `realpath` must find no link
_OF_THE_MACHINE = ("/proc/cpuinfo/", "/proc/meminfo/", "/proc/stat/", "/proc/sys/")

_NOTE, _RESPONSE = struct.Struct("QI4xi4xQ6q"), struct.Struct("QqiI")
_STAT = struct.Struct("3Q3I4x4q6q24x")
# What a pure runner learns of where it prints. The true log's size and time would be a clock.
_OUTPUT = _STAT.pack(1, 0, 1, stat.S_IFIFO | 0o600, 0, 0, 0, 0, script.PAGE_BYTES, *[0] * 7)
_UNAME = struct.Struct("65s" * 6)
_RECEIVE, _SEND, _STILL_WAITS, _SET_FLAGS = 0xC0502100, 0xC0182101, 0x40082102, 0x40082104
_SWITCH_AT_ONCE = 1
_X86_64 = 0xC000003E
_WORKING_FOLDER = -100 % (1 << 32)  # AT_FDCWD
_FROM_A_FOLDER = [
    "openat",
    "newfstatat",
    "unlinkat",
    "mkdirat",
    "readlinkat",
    "fchmodat",
    "faccessat",
    "faccessat2",
]
_NO_FOLLOW = 0x100
_BAD_ADDRESS = errno.EIO, errno.EINVAL  # as /proc/PID/mem says it
_CHANGES = os.O_ACCMODE | os.O_CREAT | os.O_TRUNC


class _Hidden(Exception):
    """A call names what a confined instance would not find, whatever the host has there."""


class Identity(Struct, array_like=True):
    """What a runner was at its birth. It stays so on any host, as a model may name its files after these."""

    pid: int
    user: int
    group: int
    uname: bytes
    file_numbers: SavedNumbers
    readings: Readings | None = None  # only in an image
    pure_on: int | None = None  # likewise, if it is pure: `purity.this_host`
    was_watched: bool = False
    fault_action: bytes = faults.NO_ACTION  # its models' for SIGSEGV, as the kernel has ours. See faults.py


def identity_here(pid: int, is_watched: bool) -> Identity:
    uname = _UNAME.pack(*map(os.fsencode, os.uname()), b"(none)")
    return Identity(pid, os.getuid(), os.getgid(), uname, SavedNumbers(), was_watched=is_watched)


def _stat(path: str) -> os.stat_result | None:
    """None if the runner's own call would fail as well."""
    try:
        return os.stat(path)
    except OSError as error:
        if error.errno in trouble.ERRORS:
            raise
        return None


def _filter() -> bytes:
    allow, notify, low = bpf.give(bpf.ALLOW), bpf.give(bpf.NOTIFY), bpf.LOW_HALVES
    rules = [
        bpf.unless(bpf.equals(bpf.ARCHITECTURE, _X86_64), notify),
        bpf.when(bpf.IS_OURS, allow),
        faults.FILTER,
        bpf.on(ALLOWED.split(), allow),
    ]
    for name, (index, bits, values) in ALLOWED_IF.items():
        rules += [bpf.on([name], *(bpf.when(bpf.equals(low[index], each, bits), allow) for each in values))]
    # With restartable sequences the kernel writes into the process. glibc does without, as on an old kernel.
    rules += [bpf.on(["rseq"], bpf.give(bpf.FAIL | errno.ENOSYS))]
    rules += [bpf.on(["close"], bpf.unless(bpf.at_least(low[0], script.CONTROL_FD), allow)), notify]
    return b"".join(rules)


FILTER = _filter()


class Guard:
    """Judges the calls that the filter does not allow by itself."""

    def __init__(self, listener: int, pid: int, folder: Path, identity: Identity) -> None:
        self.listener = listener
        self._identity = identity
        self._is_blank = identity.pid == purity.THREAD_ID  # it only gives watched ones their start
        self.numbers = FileNumbers(pid)
        self._continuity = Continuity(pid, identity.readings)
        self.purity = purity.Purity(identity.was_watched and not self._is_blank)
        self.is_hidden: Callable[[str], bool] = lambda path: False  # from a confined instance
        self.date: int | None = None  # of the run, in seconds since 1970
        self.opened_files = 0  # of the host's
        self.shares_memory = False  # with its worker, in a command that runs no model
        self._pid = self._caller = pid
        self._memory_fd = self._memory_of = 0
        self._key = 0  # of the call that is being judged
        self._is_through_libc = False  # likewise
        self._base = "cwd"  # in /proc, of the relative paths in the call that is being judged
        self._folder = f"{folder}/"
        with suppress(OSError):  # before Linux 6.6
            fcntl.ioctl(listener, _SET_FLAGS, _SWITCH_AT_ONCE)

    def identity(self) -> Identity:
        """For an image. Legal between two commands."""
        numbers, readings = self.numbers.save(), self._continuity.readings()
        pure_on = None if self.purity.problem else purity.this_host()
        return replace(self._identity, file_numbers=numbers, readings=readings, pure_on=pure_on)

    def answer(self) -> None:
        """Call it when the listener is readable. If it raises Uncontained, the caller waits for ever."""
        with suppress(FileNotFoundError):  # it has been killed, or stopped
            self._control(_RECEIVE, note := bytearray(_NOTE.size))
            self._key, self._caller, number, address, *arguments = _NOTE.unpack(note)
            name, result = name_of(number), None
            self._is_through_libc = arguments[5] == THROUGH_LIBC
            self.numbers.settle()
            is_models = self._caller == self._pid and not self.shares_memory
            self.purity.note_call(name, arguments[0], address, is_models)
            if self._caller != self._pid and name == "tuxcall":  # Linux has no such call; see scout_folder.c
                result = self._tell_numbers(*arguments[:3])
            elif self._caller == self._pid or name in (
                "fstat",
                "newfstatat",
            ):  # others are sealing themselves
                try:
                    result = self._judge(name, *arguments[:5])
                except Broken as error:
                    raise Uncontained(f"it was restored from an image, and then {error}") from None
                except _Hidden:
                    result = -errno.ENOENT
                except OSError as error:
                    self._require_waiting()
                    if error.errno in trouble.ERRORS:
                        raise
                    raise Uncontained(f"its call of {name} cannot be judged: {error}") from error
            self._control(_SEND, bytearray(_RESPONSE.pack(self._key, result or 0, 0, result is None)))

    def _control(self, request: int, data: bytearray) -> None:
        """A pause of this process can interrupt it, and Python does not try an `ioctl` again."""
        while True:
            with suppress(InterruptedError):
                fcntl.ioctl(self.listener, request, data)
                return

    def _require_waiting(self) -> None:
        """Raises FileNotFoundError if the call has been interrupted, as its memory may have other uses."""
        self._control(_STILL_WAITS, bytearray(struct.pack("Q", self._key)))

    def _judge(self, name: str, a: int, b: int, c: int, d: int, e: int) -> int | None:
        """The call's result if it is answered here, or None to have the kernel make it."""
        fd = a % (1 << 32)
        self._base = f"fd/{fd}" if name in _FROM_A_FOLDER and fd != _WORKING_FOLDER else "cwd"
        if name in ("mmap", "mremap") and not self.shares_memory:
            self._continuity.note_mapping(*((b, d) if name == "mmap" else (c, mmap.MAP_ANONYMOUS)))
        if name == "lseek":
            self._continuity.note_seek(fd, c % (1 << 32))
        self._continuity.note_call(name)
        match name:
            case "openat":
                self._open(b, c)
            case "open":
                self._open(a, b)
            case "newfstatat" if fd == _WORKING_FOLDER or self._text(b):
                return self._describe_named(b, c, follows=not d & _NO_FOLLOW)
            case "newfstatat":
                return self._describe(f"/proc/{self._caller}/fd/{fd}", c)
            case "fstat":
                return self._describe(f"/proc/{self._caller}/fd/{fd}", b)
            case "stat" | "lstat":
                return self._describe_named(a, b, follows=name == "stat")
            case "readlink" | "readlinkat":
                path = self._looked_at(a if name == "readlink" else b)
                return -errno.EINVAL if path.startswith(self._folder) and os.path.exists(path) else None
            case "getdents64":
                return self._list(fd, b, c % (1 << 32))
            case "access" | "faccessat" | "faccessat2":
                self._check_rights(*((a, b) if name == "access" else (b, c)))
            case "fchmod":
                self._require_within(f"fd/{fd}")
                self._require_unshared(f"/proc/{self._caller}/fd/{fd}")
            case "chmod" | "fchmodat":
                self._require_unshared(self._require_own(a if name == "chmod" else b))
            case "creat":
                self._open(a, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
            case "truncate":
                self._require_unmapped(self._require_own(a))
            case "mkdir" | "mkdirat":
                self.numbers.expect(self._require_own(a if name == "mkdir" else b))
            case "unlink" | "rmdir" | "chdir":
                self._require_own(a)
            case "unlinkat":
                self._require_own(b)
            case "rename":
                self._require_own(a)
                self._require_own(b)
            case "rt_sigaction":
                return self._swap_fault_action(b, c)
            case "tuxcall":
                return self._settle_fault(a)
            case "afs_syscall":  # Linux has no such call; see libc_calls.c
                raise Broken("reads a variable for the first time, whose value no image holds")
            case "getrandom" if self._is_blank:  # for a key by which malloc knows what it has freed
                return b if self._write(a, b"\x5a" * b) else None
            case "set_tid_address" if self._is_blank:
                return purity.THREAD_ID
            case "getcwd":
                return self._tell_working_folder(a, b)
            case "getpid" | "gettid":
                return self._identity.pid
            case "getuid" | "geteuid":
                return self._identity.user
            case "getgid" | "getegid":
                return self._identity.group
            case "uname":
                return 0 if self._write(a, self._identity.uname) else -errno.EFAULT
            case "tgkill" if (a, b, c) == (self._identity.pid, self._identity.pid, signal.SIGABRT):
                os.kill(self._pid, signal.SIGABRT)
                return 0
            case _ if is_allowed(name, a, b, c, d):  # it came only to be noted
                pass
            case "prlimit64" if a == c == 0:  # it only asks
                pass
            case "mmap" if self.shares_memory:
                pass
            case "mmap" if d % (1 << 32) == mmap.MAP_SHARED and self._is_read_only(e % (1 << 32)):
                pass  # that is as good as private. glibc maps its table of character sets so
            case "close" if fd > script.PROGRAM_FD:
                pass
            case _:
                raise Uncontained(f"it calls {name}")
        return None

    def _swap_fault_action(self, new_address: int, old_address: int) -> int:
        old = self._identity.fault_action
        if new_address and old_address:  # libc_calls.c makes two calls of that
            raise Uncontained("it swaps its handler for crashes without libc")
        if new_address:
            self._identity = replace(self._identity, fault_action=self._read(new_address, len(old)))
            self._write(faults.ANSWER_AT, bytes(8))
        return 0 if not old_address or self._write(old_address, old) else -errno.EFAULT

    def _settle_fault(self, context_at: int) -> int:
        fault = faults.Fault(self._read(context_at, faults.CONTEXT_BYTES), self._read)
        if (self._is_blank or fault.is_the_loaders) and fault.emulate():
            self._write(context_at, bytes(fault.context))
            return 0
        answer, lines = fault.settle(self._identity.fault_action, is_restored=bool(self._identity.readings))
        self._write(faults.ANSWER_AT, answer)
        return lines

    def _is_read_only(self, fd: int) -> bool:
        """The link's mode tells how it was opened; see proc(5)."""
        return not os.lstat(f"/proc/{self._caller}/fd/{fd}").st_mode & stat.S_IWUSR

    def _memory(self) -> int:
        """The caller's. It stays open, as calls come in a row."""
        if self._memory_of != self._caller:
            self._close_memory()
            self._memory_fd, self._memory_of = os.open(f"/proc/{self._caller}/mem", os.O_RDWR), self._caller
        return self._memory_fd

    def _close_memory(self) -> None:
        if self._memory_of:
            self._memory_of = 0
            os.close(self._memory_fd)

    def close(self) -> None:
        self._close_memory()
        os.close(self.listener)

    def _read(self, address: int, size: int) -> bytes:
        try:
            return os.pread(self._memory(), size, address)
        except OSError as error:
            if error.errno in _BAD_ADDRESS:
                raise Uncontained("it passes a bad address") from error
            raise

    def _text(self, address: int) -> str:
        return os.fsdecode(self._read(address, script.PAGE_BYTES).partition(b"\0")[0])

    def _write(self, address: int, data: bytes) -> bool:
        memory = self._memory()
        self._require_waiting()
        try:
            return os.pwrite(memory, data, address) == len(data)
        except OSError as error:
            if error.errno in _BAD_ADDRESS:
                return False
            raise

    def _find(self, address: int) -> tuple[str, bool]:
        """A path by which this process reaches what the caller names, and whether that is its own.

        No instance can make a link, so in its own folder a path means what it says.
        """
        named = self._text(address)
        named = f"/{named.lstrip('/')}" if named.startswith("/") else named  # as from a URI
        if f"{named}/".startswith(f"{script.FOLDER}/"):
            path = self._folder + named[len(script.FOLDER) :]
        elif not named.startswith("/"):
            path = f"{os.readlink(f'/proc/{self._caller}/{self._base}')}/{named}"
        else:
            return named, False
        if not f"{os.path.normpath(path)}/".startswith(self._folder):
            raise Uncontained(f"it leaves its folder for {named}")
        return path if named else "", True

    def _require_own(self, address: int) -> str:
        path, is_own = self._find(address)
        if not is_own:
            raise Uncontained(f"it changes or enters {path}")
        return path

    def _require_within(self, link: str) -> str:
        """Gives the path to which one of its links in /proc leads."""
        path = os.readlink(f"/proc/{self._caller}/{link}")
        if not f"{path}/".startswith(self._folder):
            raise Uncontained(f"it changes, lists or enters {path}")
        return path

    def _require_unshared(self, path: str) -> None:
        """Other instances would see the change; see sandbox/instance_files.py."""
        if (found := _stat(path)) and stat.S_ISREG(found.st_mode) and found.st_nlink > 1:
            raise Uncontained(f"it changes {os.path.realpath(path)}, which is its library")

    def _require_unmapped(self, path: str) -> None:
        """Its scouts would see the change, even once they had gone back to a step before it."""
        with open(f"/proc/{self._pid}/maps", "rb", buffering=0) as maps:
            if b" %s\n" % os.fsencode(os.path.normpath(path)) in maps.readall():
                raise Uncontained(f"it writes {path}, which it has mapped")
        self._require_unshared(path)

    def _check_rights(self, address: int, rights: int) -> None:
        """The host would say yes of much that a confined instance cannot write."""
        path = self._looked_at(address)
        is_hosts = not path.startswith(self._folder) and path not in _DEVICES
        if rights & os.W_OK and is_hosts and os.path.exists(path):
            raise Uncontained(f"it asks whether it may write {path}")

    def _looked_at(self, address: int) -> str:
        return self._folder if self._text(address) in _ABOVE_ITS_FOLDER else self._readable(address)

    def _readable(self, address: int) -> str:
        path, is_own = self._find(address)
        if is_own:
            self.purity.note_own_file(path, self._folder)
        else:
            self.purity.note_hosts_file(path)
        if not is_own and path not in (script.PROGRAM, *_DEVICES):
            spellings = {f"{os.path.normpath(path)}/", f"{os.path.realpath(path)}/"}
            if any(map(self.is_hidden, spellings)):
                raise _Hidden
            for spelling in spellings:
                if spelling.startswith(_NOT_THE_HOSTS) and not spelling.startswith(_OF_THE_MACHINE):
                    raise Uncontained(f"it looks at {path}")
            self._continuity.note_file(path)
        return path

    def _open(self, address: int, flags: int) -> None:
        if flags & os.O_TMPFILE == os.O_TMPFILE:
            raise Uncontained("it makes a file with no name")
        if flags & _CHANGES:
            self.purity.fall("it writes a file")
            path, is_own = self._find(address)
            if is_own and not self._is_through_libc:  # nothing here would notice a full disk
                raise Uncontained("it writes a file without libc")
            if is_own:
                self._require_unmapped(path)
                self.numbers.expect(path)
            elif path not in _DEVICES:
                raise Uncontained(f"it writes {path}")
            return
        path = self._readable(address)
        if not (self.purity.problem or flags & os.O_PATH) and os.path.isdir(path):
            self.purity.fall("it opens a folder")  # whose end depends on the file system
        if path and not path.startswith(self._folder) and path not in (script.PROGRAM, *_DEVICES):
            self.opened_files += 1
            if os.path.exists(path) and not (os.path.isfile(path) or os.path.isdir(path)):
                raise Uncontained(f"it opens {path}, which is no plain file")

    def _describe_named(self, name_address: int, address: int, follows: bool) -> int | None:
        path = self._looked_at(name_address)
        return self._describe(path, address) if follows or not os.path.islink(path) else None

    def _describe(self, path: str, address: int) -> int | None:
        """With no number that differs on another host. ld.so tells libraries apart by their inodes."""
        if not (found := _stat(path)):
            return None
        name = os.readlink(path) if path.startswith(f"/proc/{self._caller}/") else os.path.realpath(path)
        if not self.purity.problem and path in (f"/proc/{self._pid}/fd/1", f"/proc/{self._pid}/fd/2"):
            return 0 if self._write(address, _OUTPUT) else None
        modified_ns = 0 if self._is_blank else self.purity.told_time_ns(name, found.st_mtime_ns)
        if f"{name}/".startswith(self._folder):
            inode = self.numbers.of(found.st_ino)
            if self.date and modified_ns not in (0, MODIFIED_NS):  # it has written it; see clock.c
                is_stamped = modified_ns <= LAST_STAMP_S * 10**9
                modified_ns = self.date * 10**9 + (modified_ns - FIRST_STAMP_S * 10**9) * is_stamped
        else:
            inode = xxhash.xxh3_64_intdigest(os.fsencode(name))
        owner, times = (found.st_uid, found.st_gid), divmod(modified_ns, 10**9) * 3
        if found.st_uid == os.geteuid():
            owner = self._identity.user, self._identity.group
        sizes = found.st_size, script.PAGE_BYTES, -(-found.st_size // 512)
        links = min(found.st_nlink, 1) if stat.S_ISREG(found.st_mode) else found.st_nlink
        answer = _STAT.pack(1, inode, links, found.st_mode, *owner, found.st_rdev, *sizes, *times)
        return 0 if self._write(address, answer) else None

    def _list(self, fd: int, address: int, room_bytes: int) -> int | None:
        """The kernel would give true inode numbers. The position counts entries, and the caller moves it."""
        if not os.path.isdir(link := f"/proc/{self._pid}/fd/{fd}"):
            return None
        self._require_within(f"fd/{fd}")
        if not self._is_through_libc:
            raise Uncontained("it lists a folder without libc")
        _, position, *_ = Path(f"/proc/{self._pid}/fdinfo/{fd}").read_text().split()
        entries = self.numbers.entries(link, int(position), room_bytes)
        return len(entries) if self._write(address, entries) else -errno.EFAULT

    def _tell_numbers(self, address: int, count: int, answer_at: int) -> int:
        """Answers true numbers with those that the runner has been told, and gives the last."""
        inodes = memoryview(self._read(address, 8 * count)).cast("Q")
        self._write(answer_at, struct.pack(f"{len(inodes)}Q", *map(self.numbers.known, inodes)))
        return self.numbers.last

    def _tell_working_folder(self, address: int, room_bytes: int) -> int:
        real = self._require_within("cwd")
        name = os.fsencode(script.FOLDER + real[len(self._folder) - 1 :]) + b"\0"
        if len(name) > room_bytes:
            return -errno.ERANGE
        return len(name) if self._write(address, name) else -errno.EFAULT
