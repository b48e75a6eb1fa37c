"""What `pip install` gives: the wheel that is built from the sdist."""

import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

ROOT = Path(__file__).parents[1]


def test_the_wheel_holds_every_file_of_the_package_and_its_native_modules(tmp_path):
    source = tmp_path / "source"
    built = shutil.ignore_patterns("*.so", "__pycache__", "*.egg-info")
    shutil.copytree(ROOT / "src", source / "src", ignore=built)
    for name in "pyproject.toml", "setup.py", "MANIFEST.in", "README.md":
        shutil.copy(ROOT / name, source)
    files = (path for path in (source / "src" / "convoy").rglob("*") if path.is_file())
    wanted = {str(path.relative_to(source / "src")) for path in files}

    subprocess.run([sys.executable, "-m", "build", "--no-isolation", "-o", tmp_path, source], check=True)

    (wheel,) = tmp_path.glob("*.whl")
    with zipfile.ZipFile(wheel) as archive:
        names = set(archive.namelist())
    assert {"convoy/examples/models/cells.c", "convoy/web/static/index.html"} <= wanted <= names
    native = {name.split("/")[1] for name in names if name.endswith(".so")}
    assert native == {"fleet", "fmi", "host", "master", "vault", "wire"}
