"""Builds the stand-in model that is written in Python, with PythonFMU's default options."""

import subprocess
import sys
import uuid
import zipfile
from importlib.util import find_spec
from pathlib import Path
from xml.etree import ElementTree

from convoy.errors import ConvoyError
from convoy.examples.description import SOURCES


def python_model_files(name: str, work: Path) -> dict[str, bytes]:
    """The content of its FMU, without the date and the random token that would make each build differ."""
    if not find_spec("pythonfmu"):
        raise ConvoyError("this example has a model in Python, which needs `pip install pythonfmu`")
    folder = work / name
    command = [sys.executable, "-B", "-m", "pythonfmu", "build", "-f", SOURCES / f"{name}.py", "-d", folder]
    done = subprocess.run(command, text=True, capture_output=True)  # type: ignore[arg-type]
    if done.returncode:
        raise ConvoyError(f"PythonFMU could not build an example model:\n{done.stderr}")
    with zipfile.ZipFile(next(folder.glob("*.fmu"))) as fmu:
        files = {path: fmu.read(path) for path in sorted(fmu.namelist())}
    root = ElementTree.fromstring(files["modelDescription.xml"])
    del root.attrib["generationDateAndTime"]
    root.set("guid", str(uuid.uuid5(uuid.NAMESPACE_OID, name)))
    return files | {"modelDescription.xml": ElementTree.tostring(root, "UTF-8", xml_declaration=True)}
