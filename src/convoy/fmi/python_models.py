"""Recognises PythonFMU models, and makes their libraries use their own functions and variables."""

from pathlib import Path

from convoy.fmi import _native, library_copies

# The toolchain's names, and those that stay the process's.
_NEVER_OWN = rb"^(_.*|Py.*|environ|%b)$" % library_copies.ALLOCATOR.pattern


def is_python_model(resources: Path) -> bool:
    return (resources / "slavemodule.txt").is_file()


def prepare(resources: Path) -> None:
    """Call it before a unit is instantiated. It changes the process, which such a unit has to itself."""
    if is_python_model(resources):
        _native.put_own_names_first(_NEVER_OWN, rb"^(%b)$" % library_copies.ALLOCATING.pattern)
