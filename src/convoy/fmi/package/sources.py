"""Builds a model's library from its sources, as its build description says. Problems raise ValueError."""

import os
import re
import shlex
import subprocess
import tempfile
import time
from importlib.metadata import distribution
from pathlib import Path

from lxml import etree

from convoy.scenario.model.description import Description, Element, parse

BUILD_TIMEOUT_S = 600

_PLATFORM = f"{os.uname().machine}-linux"
_OUR_COMPILERS = re.compile(r"\s*$|.*\b(gcc|g\+\+|gnu|clang|cc|c\+\+)", re.IGNORECASE)
_LANGUAGE = re.compile(r"(?:c|gnu)(\+\+)?(\d\d)?", re.IGNORECASE)
_HEADERS = (".h", ".hh", ".hpp", ".hxx", ".inc", ".inl")
_USUAL = ["-fPIC", "-O2", "-ffp-contract=off"]
# ISO C leaves these names to programs, and gcc would put its own mathematics in place of a model's functions.
_FREE_NAMES = "j0 j1 jn y0 y1 yn gamma drem exp10 pow10 finite scalb significand ffs index rindex"
_USUAL += [f"-fno-builtin-{name}" for name in _FREE_NAMES.split()]
_WHOLE = ["-Wl,--no-undefined", "-pthread", "-ldl", "-lrt"]  # those three are apart from libc before 2.34
_UNPREFIXED = ["-DFMI2_OVERRIDE_FUNCTION_PREFIX", "-DFMI3_OVERRIDE_FUNCTION_PREFIX"]


def configuration(folder: Path, description: Description) -> Element | None:
    """The BuildConfiguration for this machine. FMI 2.0's plain list of files serves only if there is none."""
    path = folder / "sources" / "buildDescription.xml"
    fitting = [
        each
        for each in (parse(path).findall("BuildConfiguration") if path.is_file() else [])
        if each.get("modelIdentifier") == description.identifier and _is_for_here(each)
    ]
    if fitting:
        return min(fitting, key=lambda each: (bool(_foreign_sets(each)), not each.get("platform")))
    for interface in (description.interface, *description.root.iterfind("ModelExchange")):
        files = interface.findall("SourceFiles/File")
        if files and interface.get("modelIdentifier") == description.identifier and path.parent.is_dir():
            listed = etree.Element("BuildConfiguration")
            part = etree.SubElement(listed, "SourceFileSet")
            part.extend(etree.Element("SourceFile", name=file.get("name", "")) for file in files)
            return listed
    return None


def build(folder: Path, chosen: Element, library: Path, must_be_whole: bool) -> None:
    """Each set of files is compiled with its own definitions and options.

    Unless it `must_be_whole`, it may leave names for the process that loads it to define.
    """
    for part in _foreign_sets(chosen):
        if _options(part):
            raise ValueError(
                f"its sources need options of the compiler {part.get('compiler')}; "
                f"export it for gcc, or with a binary for {_PLATFORM}"
            )
    sources, deadline_s = folder / "sources", time.monotonic() + BUILD_TIMEOUT_S
    library.parent.mkdir(parents=True, exist_ok=True)
    objects, linking = list[str](), list[str]()
    with tempfile.TemporaryDirectory(prefix="convoy-build-") as scratch:
        for part in chosen.iterfind("SourceFileSet"):
            flags = _flags(sources, part)
            linking += _options(part)
            for name in _names(sources, part, "SourceFile"):
                if not name.lower().endswith(_HEADERS):
                    objects.append(f"{scratch}/{len(objects)}.o")
                    _compile(sources, [*flags, "-c", name, "-o", objects[-1]], deadline_s)
                    linking += ["-lstdc++"] * ("c++" in flags or not name.endswith(".c"))
        linking = [*_libraries(folder, chosen), *linking, "-lm"]
        if must_be_whole:
            _compile(sources, ["-shared", *objects, "-o", f"{scratch}/all.so", *linking, *_WHOLE], deadline_s)
        _compile(sources, ["-shared", *objects, "-o", str(library), *linking], deadline_s)


def _is_for_here(chosen: Element) -> bool:
    platform = chosen.get("platform", "").strip()
    return not platform or platform.startswith(_PLATFORM) or platform == "linux64"


def _foreign_sets(chosen: Element) -> list[Element]:
    parts = chosen.iterfind("SourceFileSet")
    return [part for part in parts if not _OUR_COMPILERS.match(part.get("compiler", ""))]


def _options(part: Element) -> list[str]:
    """Without any tuning for this CPU: every host must build a library that gives the same bits."""
    words = shlex.split(part.get("compilerOptions", ""))
    return [word for word in words if word != "-c" and not re.fullmatch(r"-m\w+=native", word)]


def _flags(sources: Path, part: Element) -> list[str]:
    headers = distribution("fmpy").locate_file("fmpy/c-code")
    flags = [*_UNPREFIXED, "-I.", f"-I{headers}"]
    flags += [f"-I{name}" for name in _names(sources, part, "IncludeDirectory")]
    for macro in part.iterfind("PreprocessorDefinition"):
        value = macro.get("value")
        flags.append(f"-D{macro.get('name')}" + ("" if value is None else f"={value}"))
    if language := _LANGUAGE.fullmatch(part.get("language", "").strip()):
        flags += ["-x", "c++"] * bool(language[1])
        flags += [f"-std=gnu{language[1] or ''}{language[2]}".replace("gnu23", "gnu2x")] * bool(language[2])
    return flags + _options(part)


def _names(sources: Path, part: Element, tag: str) -> list[str]:
    names = []
    for element in part.iterfind(tag):
        name = element.get("name", "")
        path = (sources / name.replace("\\", "/")).resolve()
        if not path.is_relative_to(sources.resolve()):
            raise ValueError(f"its source {name!r} lies outside its sources folder; export it again")
        names.append(os.path.join(".", os.path.relpath(path, sources.resolve())))
    return list(dict.fromkeys(names))


def _libraries(folder: Path, chosen: Element) -> list[str]:
    """A name is a file's own, or the part between its `lib` and its suffix."""
    places = [*sorted(folder.glob(f"binaries/{_PLATFORM}*")), *folder.glob("binaries/linux64")]
    words = []
    for library in chosen.iterfind("Library"):
        name = library.get("name", "")
        files = (name, f"{name}.a", f"{name}.so")
        own = next((file for file in files for place in places if (place / file).is_file()), None)
        words.append(f"-l:{own or name}" if own or re.search(r"\.(a|so[.\d]*)$", name) else f"-l{name}")
    if not words:
        return []
    search = [word for place in places for word in (f"-L{place}", f"-Wl,-rpath,$ORIGIN/../{place.name}")]
    return [*search, "-Wl,--start-group", *words, "-Wl,--end-group"]


def _compile(sources: Path, words: list[str], deadline_s: float) -> None:
    command = [*shlex.split(os.environ.get("CC", "cc")), *_USUAL, *words]
    advice = f"export it with a binary for {_PLATFORM}"
    try:
        result = subprocess.run(
            command, cwd=sources, capture_output=True, timeout=deadline_s - time.monotonic()
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise ValueError(
            f"it has only sources, which could not be built ({error}); install a C compiler, or {advice}"
        ) from error
    if result.returncode:
        said = result.stderr.decode(errors="replace").strip()[-1000:]
        raise ValueError(f"its sources do not compile; {advice}\n{said}")
