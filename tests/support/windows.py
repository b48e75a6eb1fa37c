"""The lab's FMUs, built for Windows alone."""

import subprocess

import pytest
from support.lab import source

from convoy.fmi.package import windows

needs_wine = pytest.mark.skipif(not windows.is_installed(), reason="Wine or mingw is not installed")
_HEAD = "#define WIN32_LEAN_AND_MEAN\n#include <windows.h>\n"


def dll(lab, code, name="m.dll", *flags):
    folder = lab.write("build/code.c", _HEAD + code).parent
    command = [windows.COMPILER, "-O1", "-w", "-s", "-shared", "code.c", "-o", name, *flags]
    subprocess.run(command, cwd=folder, check=True)
    return (folder / name).read_bytes()


def fmu(lab, name, variables, fmi=2, *, supplier="s", files=(), link=(), **snippets):
    path = f"binaries/{'win64' if fmi == 2 else 'x86_64-windows'}/m.dll"
    files = {path: dll(lab, source(variables, fmi, **snippets), "m.dll", *link)} | dict(files)
    return lab.fmu(name, variables, fmi, binary=False, supplier=supplier, files=files)
