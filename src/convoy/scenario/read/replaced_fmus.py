"""The units of measure of a customer's own FMU that a later layer has replaced.

No host offers such a file, so a broker cannot look them up. Nothing but its description is read.
"""

import zipfile
import zlib
from pathlib import Path


def units_in(model: str) -> dict[str, str] | None:
    """By variable. None if the file is gone, or is no FMU."""
    from convoy.scenario.model.description import Description  # imports lxml

    try:
        with zipfile.ZipFile(Path(model).expanduser()) as archive:
            description = Description(zipfile.Path(archive, "modelDescription.xml"))
    except (OSError, EOFError, ValueError, RuntimeError, zipfile.BadZipFile, zlib.error):
        return None
    return {each.name: each.get("unit") for each in description.variables}
