"""Starts a runner under a Wine of its own, whose drive C: is one unit's folder. serve.c is the other end."""

import os
import select
import signal
import socket
from contextlib import suppress
from importlib.machinery import EXTENSION_SUFFIXES
from pathlib import Path, PureWindowsPath

from convoy.fmi.package import windows
from convoy.fmi.runner import script
from convoy.fmi.runner.channel import Channel, Died
from convoy.fmi.sandbox import calls, network

_LOOP = Path(__file__).with_name("_loop" + EXTENSION_SUFFIXES[0])
_PREFIX = "home/.wine"  # so the owner's template for homes can fill the registry
_SETTINGS = {
    # With no wineboot there are no services, and no 600 MB of copied libraries.
    "WINEDLLOVERRIDES": "wineboot.exe,winedbg.exe,explorer.exe=d",
    "WINEDEBUG": "fixme-all,err-environ",
    "CUPS_SERVER": calls.NOWHERE,  # Wine looks for printers once a model links the library for dialogues
    "LC_ALL": "C.UTF-8",
    "WINETEMP": r"C:\tmp",
    "WINETMP": r"C:\tmp",
    "ComSpec": r"C:\windows\system32\cmd.exe",
    "windir": r"C:\windows",
    **dict.fromkeys(("USERPROFILE", "APPDATA", "LOCALAPPDATA"), r"C:\home"),
}
# Without these, GetComputerName and CryptAcquireContext fail.
_REGISTRY = r"""WINE REGISTRY Version 2
#arch=win64
[System\\CurrentControlSet\\Control\\ComputerName\\ActiveComputerName]
"ComputerName"="{}"
[Software\\Microsoft\\Cryptography\\Defaults\\Provider Types\\Type 001]
"Name"="Microsoft Strong Cryptographic Provider"
[Software\\Microsoft\\Cryptography\\Defaults\\Provider\\Microsoft Strong Cryptographic Provider]
"Image Path"="rsaenh.dll"
"Type"=dword:00000001
"""


def on_drive_c(folder: Path, path: Path) -> PureWindowsPath:
    return PureWindowsPath("C:/", path.relative_to(folder))


class WineRunner(Channel):
    """Each has its own registry and wineserver, which ends with it."""

    def __init__(self, folder: Path, library: Path) -> None:
        """`folder` has a unit's files. Raises OSError."""
        super().__init__()
        self._server: int | None = None  # a pidfd
        _install(folder)
        passed = {k: v for k, v in os.environ.items() if not k.startswith("WINE") and "DISPLAY" not in k}
        own = {"HOME": "home", "TMPDIR": "tmp", "WINEPREFIX": _PREFIX}
        environment = passed | _SETTINGS | {name: str(folder / each) for name, each in own.items()}
        starter = on_drive_c(folder, library.with_name(windows.STARTER))
        # LD_PRELOAD cannot name a path with a space in it.
        command = [
            "env",
            "-C",
            folder / "work",
            f"LD_PRELOAD=/proc/self/fd/{script.PROGRAM_FD}",
            windows.WINE,
            starter,
        ]
        with self.ending_on_error():
            with self._theirs:
                inherited = os.readlink(f"/proc/self/fd/{self._theirs.fileno()}")
                files = [
                    (os.POSIX_SPAWN_DUP2, self._theirs.fileno(), script.CONTROL_FD),
                    (os.POSIX_SPAWN_OPEN, script.PROGRAM_FD, _LOOP, os.O_RDONLY, 0),
                    (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0),
                ]
                self.pid = os.posix_spawnp(
                    "env",
                    list(map(str, command)),
                    environment,
                    file_actions=files,
                    setsigdef=signal.valid_signals(),
                    setsigmask=(),
                )
            self._events.register(os.pidfd_open(self.pid), select.POLLIN)  # this process starts no other
            self._reply()
            self._watch_server(inherited)
        network.excuse_calls_so_far()  # between Wine and its server

    def _watch_server(self, inherited: str) -> None:
        """It is a daemon. Until a model is loaded, it is the only other process with the runner's socket."""
        for pid in {int(name) for name in os.listdir("/proc") if name.isdigit()} - {self.pid}:
            with suppress(FileNotFoundError, PermissionError, ProcessLookupError):
                if os.readlink(f"/proc/{pid}/fd/{script.CONTROL_FD}") == inherited:
                    self._server = os.pidfd_open(pid)
                    self._events.register(self._server, select.POLLIN)
                    return

    def _await_reply(self) -> None:
        """The wineserver has inherited the socket, and outlives a model that has started a program."""
        ready = dict(self._events.poll())
        if self._server in ready:  # or the runner would seem to crash at its next call to it, however late
            raise Died(-signal.SIGKILL)
        if self._socket.fileno() not in ready:
            self._socket.shutdown(socket.SHUT_RD)


def _install(folder: Path) -> None:
    links = {f"windows/{each.name}": each for each in windows.runtime()}
    links |= {
        "windows/system32": windows.SYSTEM,
        f"{_PREFIX}/dosdevices/c:": folder,
        f"{_PREFIX}/dosdevices/z:": Path("/"),
    }
    for name, target in links.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).symlink_to(target)
    if not (registry := folder / _PREFIX / "system.reg").exists():
        registry.write_text(_REGISTRY.format(socket.gethostname().partition(".")[0].upper()[:15]))
