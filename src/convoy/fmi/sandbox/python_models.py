"""Recognises PythonFMU models, and makes the libraries that models load use their own names."""

from pathlib import Path

from convoy.fmi import _native
from convoy.fmi.package import library_copies

# The toolchain's names, and those that stay the process's.
_NEVER_OWN = rb"^(_.*|Py.*|environ|%b)$" % library_copies.ALLOCATOR.pattern
EXCEPTED_NAMES = _NEVER_OWN, rb"^(%b)$" % library_copies.ALLOCATING.pattern


def is_python_model(resources: Path) -> bool:
    return (resources / "slavemodule.txt").is_file()


def prepare(resources: Path) -> None:
    """Call it before a unit is instantiated. One that loads libraries has its process to itself."""
    _native.put_own_names_first(*EXCEPTED_NAMES, is_python_model(resources))
