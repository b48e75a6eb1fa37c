"""Finds Debian's Wine, and gets a Windows library ready for it without loading it."""

import os
import re
import shutil
import subprocess
from pathlib import Path

from convoy.fmi.package.exports import with_exports
from convoy.fmi.package.model import Binary
from convoy.wire.messages.unoffered import NEEDS_WINE, Unfit

WINE = Path("/usr/lib/wine/wine64")
SYSTEM = Path("/usr/lib/x86_64-linux-gnu/wine/x86_64-windows")  # Wine's own DLLs
STARTER = "convoy-runner.exe"  # beside a model's library, so that Windows finds the others that it brings
COMPILER = "x86_64-w64-mingw32-gcc-win32"

_FOLDERS = ("x86_64-windows", "win64")
_SOURCE = Path(__file__).parents[1] / "wine/starter.c"
_STACK_BYTES = 8 << 20  # as on Linux
_TIMEOUT_S = 120


def is_installed() -> bool:
    return os.uname().machine == "x86_64" and WINE.exists() and bool(shutil.which(COMPILER))


def library(folder: Path, identifier: str) -> Path | None:
    """Windows ignores the case of a file's name."""
    files = (path for name in _FOLDERS for path in sorted(folder.glob(f"binaries/{name}/*")))
    return next((path for path in files if path.name.lower() == f"{identifier}.dll".lower()), None)


def prepare(folder: Path, path: Path) -> Binary:
    """Raises ValueError."""
    if not is_installed():
        raise Unfit(
            "its Windows library needs Wine, on x86-64 Debian: "
            "apt-get install --no-install-recommends wine64 gcc-mingw-w64-x86-64-win32",
            NEEDS_WINE,
        )
    headers = _headers(path)
    _check_imports(path, headers)
    starter = path.with_name(STARTER)
    built = _run(
        COMPILER, "-O1", "-s", f"-Wl,--no-insert-timestamp,--stack,{_STACK_BYTES}", _SOURCE, "-o", starter
    )
    if built.returncode:
        raise ValueError(f"mingw could not build the program that loads it: {built.stderr[-1000:]}")
    return with_exports(str(path.relative_to(folder)), "\n".join(re.findall(r"(?m)\] (\w+)$", headers)))


def _run(*words: str | Path) -> subprocess.CompletedProcess[str]:
    try:
        return subprocess.run(
            words, env=os.environ | {"LC_ALL": "C"}, capture_output=True, errors="replace", timeout=_TIMEOUT_S
        )
    except subprocess.TimeoutExpired as error:
        raise ValueError(f"{words[0]} took over {_TIMEOUT_S} s") from error


def _headers(path: Path) -> str:
    done = _run("x86_64-w64-mingw32-objdump", "--private-headers", path)
    if done.returncode or "file format pei-x86-64" not in done.stdout:
        raise ValueError(f"its library {path.name} is damaged, or not for 64-bit Windows; export it again")
    return done.stdout


def _check_imports(path: Path, headers: str) -> None:
    """Windows would only say that some module was not found."""
    unread = {each.name.lower(): each for each in path.parent.iterdir()}
    present = {*unread, *os.listdir(SYSTEM), *(each.name for each in runtime())}
    waiting = [(path, headers)]
    for importer, text in waiting:
        for name in map(str.lower, re.findall(r"DLL Name: (.+)", text)):
            if name not in present and not name.startswith(("api-ms-", "ext-ms-")):
                raise ValueError(
                    f"its {importer.name} needs {name}, which Wine lacks; pack that beside {path.name}"
                )
            if brought := unread.pop(name, None):
                waiting.append((brought, _headers(brought)))


def runtime() -> list[Path]:
    """mingw's DLLs, which many models that were built with it expect to find."""
    threads = Path("/usr/x86_64-w64-mingw32/lib").glob("libwinpthread-1.dll")
    return [*threads, *sorted(Path("/usr/lib/gcc/x86_64-w64-mingw32").glob("*-win32/*.dll"))]


def deciding_files() -> list[str]:
    """Those that hold the mathematics, and that differ between any two builds of Wine."""
    own = (path for name in ("ntdll", "kernel*", "ucrtbase", "msvc*") for path in SYSTEM.glob(f"{name}.dll"))
    return sorted(map(str, [SYSTEM.with_name("x86_64-unix") / "ntdll.so", *own, *runtime()]))
