"""Exports the Modelica models with OpenModelica. Each takes about 25 s of CPU, so the FMUs are cached."""

import hashlib
import os
import shlex
import subprocess
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from convoy.errors import ConvoyError

SOURCES = Path(__file__).parent / "modelica"
CONTROLLERS = ("Bms", "Climate", "Esc", "Vcu")  # they are sampled, and have no state for CVODE to integrate

_EXTENDS = {"FinePack": ["Pack"]}
_MISSING = (
    'this example needs the OpenModelica compiler, but "{}" was not found. Install it with '
    '`micromamba create -n omc -c conda-forge omcompiler`, and set OMC="micromamba run -n omc omc"'
)


def export(names: Iterable[str]) -> dict[str, bytes]:
    """The FMU files of these models, built on all cores."""
    wanted = sorted(set(names))
    version = _omc("--version")
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "convoy", "exported")
    try:
        cache.mkdir(parents=True, exist_ok=True)
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            return dict(zip(wanted, pool.map(lambda name: _fmu(name, version, cache), wanted), strict=True))
    except OSError as error:
        raise ConvoyError(
            f"cannot keep the exported models in {cache}: {error}; set XDG_CACHE_HOME"
        ) from None


def _fmu(name: str, version: str, cache: Path) -> bytes:
    source = "".join(
        (SOURCES / f"{part}.mo").read_text() for part in ("Common", *_EXTENDS.get(name, ()), name)
    )
    solver = "" if name in CONTROLLERS else " --fmiFlags=s:cvode"
    # For "cs" alone, omc wants the derivative of each output, which a sampled one does not have.
    script = f"""loadFile("models.mo"); getErrorString();
        setCommandLineOptions("--fmiSources=false --fmiFilter=protected{solver}");
        buildModelFMU({name}, version="2.0", fmuType="me_cs", platforms={{"static"}}); getErrorString();"""
    digest = hashlib.sha256((version + script + source).encode()).hexdigest()[:16]
    cached = cache / f"{name}-{digest}.fmu"
    if not cached.exists():
        with TemporaryDirectory(dir=cache) as work:  # so that the FMU appears whole, by a rename
            Path(work, "models.mo").write_text(source)
            Path(work, "export.mos").write_text(script)
            said = _omc("export.mos", work)
            if not (built := Path(work, f"{name}.fmu")).exists():  # omc exits with 0 all the same
                raise ConvoyError(f"OpenModelica could not export {name}:\n{said}")
            built.replace(cached)
    return cached.read_bytes()


def _omc(argument: str, folder: str | None = None) -> str:
    command = shlex.split(os.environ.get("OMC") or "omc")
    try:
        return subprocess.run(
            [*command, argument], cwd=folder, text=True, capture_output=True, check=True
        ).stdout
    except FileNotFoundError:
        raise ConvoyError(_MISSING.format(command[0])) from None
    except subprocess.CalledProcessError as error:
        raise ConvoyError(f"{shlex.join(error.cmd)} failed:\n{error.stdout}{error.stderr}") from None
