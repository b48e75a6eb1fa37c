"""The tutorial, typed in as it is written."""

import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

from convoy.fleet.fleet import Fleet

TUTORIAL = Path(__file__).parents[2] / "docs" / "tutorial.md"


def test_every_step_works(tmp_path):
    python = shlex.quote(sys.executable)
    script = [f'convoy() {{ {python} -m convoy "$@"; }}']
    blocks = re.findall(r"(?:as `(\S+)`:\n\n)?```(\w+)\n(.*?)```", TUTORIAL.read_text(), re.DOTALL)
    for name, language, text in blocks:
        if name:
            (tmp_path / name).write_text(text)
        else:
            script.append({"sh": text, "python": f"{python} -c {shlex.quote(text)}"}[language])
    environment = {key: value for key, value in os.environ.items() if key != "CONVOY_PROFILE"}
    try:
        done = subprocess.run(
            ["bash", "-ec", "\n".join(script)], cwd=tmp_path, env=environment, capture_output=True, text=True
        )
    finally:
        if (fleet := Fleet(tmp_path / "work" / "fleet")).profile.exists():
            fleet.down()
    print(done.stdout)
    assert done.returncode == 0, done.stderr
    assert len(list((tmp_path / "results").glob("*.parquet"))) == 4
    assert "start values: " in done.stdout and "pack.plate_temperature" in done.stdout
    assert "4 identical" in done.stdout
    assert "4 runs: 4 passed" in done.stdout and "a limit is broken" in done.stdout
    assert (tmp_path / "stricter.html").read_text().count("<svg") == 2
