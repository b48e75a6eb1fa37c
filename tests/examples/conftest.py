from pathlib import Path

import pytest

from convoy.examples.build import build
from convoy.examples.catalogue import RECIPES


@pytest.fixture(scope="session")
def stand_ins(tmp_path_factory: pytest.TempPathFactory) -> dict[str, Path]:
    """Every FMU of the catalogue."""
    folder = tmp_path_factory.mktemp("stand-ins")
    for name, data in build(RECIPES).items():
        (folder / f"{name}.fmu").write_bytes(data)
    return {name: folder / f"{name}.fmu" for name in RECIPES}
