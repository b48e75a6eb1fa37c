"""Compiles stand-in models into FMUs. The same sources and compiler always give the same bytes."""

import hashlib
import io
import os
import platform
import shlex
import subprocess
import uuid
import zipfile
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from importlib.metadata import distribution
from pathlib import Path
from tempfile import TemporaryDirectory

from convoy.errors import ConvoyError
from convoy.examples.catalogue import PYTHON_MODEL, RECIPES
from convoy.examples.description import SOURCES, model_description
from convoy.examples.python_model import python_model_files

_RUNTIME = Path(__file__).parent / "runtime"
_RUNTIME_FILES = {version: ("instance", f"fmi{version}", "unsupported") for version in (2, 3)}
_FLAGS = ("-O2", "-ffp-contract=off", "-fno-math-errno", "-fPIC", "-fvisibility=hidden", "-Wall", "-pipe")


def build(names: Iterable[str], least_outputs: int = 0) -> dict[str, bytes]:
    """The FMU files of these models of the catalogue, compiled on all cores."""
    wanted = sorted(set(names))
    versions = sorted({RECIPES[name].fmi_version for name in wanted if name != PYTHON_MODEL})
    with TemporaryDirectory(prefix="convoy-") as scratch, ThreadPoolExecutor(os.cpu_count()) as pool:
        work = Path(scratch)
        parts = [(file, version) for version in versions for file in _RUNTIME_FILES[version]]
        list(pool.map(lambda part: _compile_runtime(part[0], part[1], work), parts))
        fmus = pool.map(lambda name: _build_fmu(name, least_outputs, work), wanted)
        return dict(zip(wanted, fmus, strict=True))


def _cc(*arguments: str | Path, source: str = "") -> None:
    compiler = shlex.split(os.environ.get("CC") or "cc")
    command = [*compiler, *_FLAGS, f"-I{_RUNTIME}", f"-I{SOURCES}", *map(str, arguments)]
    try:
        subprocess.run(command, input=source, text=True, capture_output=True, check=True)
    except FileNotFoundError:
        raise ConvoyError(
            f'the example models need a C compiler, but "{compiler[0]}" was not found; install one, or set CC'
        ) from None
    except subprocess.CalledProcessError as error:
        raise ConvoyError(f"{compiler[0]} could not build an example model:\n{error.stderr}") from None


def _compile_runtime(file: str, version: int, work: Path) -> None:
    headers = distribution("fmpy").locate_file("fmpy/c-code")  # importing FMPy would be slower than cc
    output = work / f"{file}-{version}.o"
    _cc(f"-I{headers}", f"-DFMI_VERSION={version}", "-c", _RUNTIME / f"{file}.c", "-o", output)


def _build_fmu(name: str, least_outputs: int, work: Path) -> bytes:
    if name == PYTHON_MODEL:
        return _zip(python_model_files(name, work))
    recipe = replace(RECIPES[name], least_outputs=least_outputs)
    variables = recipe.variables
    token = str(uuid.UUID(bytes=hashlib.sha256(model_description(name, recipe, "")).digest()[:16]))
    kinds = "".join(v.kind[0].lower() if v.integer else v.kind[0] for v in variables)
    starts = ", ".join(float(variable.start).hex() for variable in variables)
    lines = [f"#define {macro}" for macro in recipe.macros]
    lines.append(f'#include "{recipe.source}.c"')
    lines += [
        f'_Static_assert(offsetof(Model, {variable.name}) == {reference} * sizeof(double), "misplaced");'
        for reference, variable in enumerate(variables)
    ]
    lines.append(
        f'const Description description = {{"{token}", sizeof(Model), "{kinds}", '
        f"(const double[]){{{starts}}}, {int(recipe.saves_state)}, {len(recipe.diagnostics)}}};"
    )
    library = work / f"{name}.so"
    runtime = [work / f"{file}-{recipe.fmi_version}.o" for file in _RUNTIME_FILES[recipe.fmi_version]]
    _cc("-shared", "-s", *runtime, "-x", "c", "-", "-lm", "-o", library, source="\n".join(lines) + "\n")

    machine = platform.machine()
    folder = "linux64" if (recipe.fmi_version, machine) == (2, "x86_64") else f"{machine}-linux"
    description = model_description(name, recipe, token)
    return _zip(
        {"modelDescription.xml": description, f"binaries/{folder}/{library.name}": library.read_bytes()}
    )


def _zip(files: dict[str, bytes]) -> bytes:
    archive = io.BytesIO()
    with zipfile.ZipFile(archive, "w") as fmu:
        for path, data in files.items():
            entry = zipfile.ZipInfo(path)  # dated 1980, whenever it is built
            entry.external_attr = 0o100644 << 16
            fmu.writestr(entry, data, zipfile.ZIP_DEFLATED)
    return archive.getvalue()
