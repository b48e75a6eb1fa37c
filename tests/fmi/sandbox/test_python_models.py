"""PythonFMU units do not share their modules."""

import pytest
from support import fmus
from support.fleets import convoy

from convoy.fmi.probe.describe import unpack
from convoy.fmi.probe.qualify import probe

STEP = "self.y += step_size * (self.gain * self.u - self.y + math.sin(current_time))"
HABITS = {
    "random numbers": (
        "import random; random.seed(1); TWIN = random.Random(1)",
        "self.y = OFFSET + self.gain * (random.random() == TWIN.random())",
    ),
    "a global": ("KEPT = []", "KEPT.append(self.gain); self.y = OFFSET + KEPT[0]"),
    "a helper's global": (
        "import helper",
        "helper.KEPT.append(self.gain); self.y = helper.OFFSET + helper.KEPT[0]",
    ),
    "files": (
        "import os, pathlib, tempfile\n"
        "def first(folder, text):\n"
        "    path = pathlib.Path(folder, 'kept')\n"
        "    path.exists() or path.write_text(text)\n"
        "    return float(path.read_text())",
        "places = '.', os.path.dirname(__file__), tempfile.gettempdir(), pathlib.Path.home(); "
        "self.y = OFFSET + sum(first(place, str(self.gain)) for place in places) / 4",
    ),
    "a late import": (
        "",
        "import helper; helper.KEPT.append(self.gain); self.y = helper.OFFSET + helper.KEPT[0]",
    ),
}


@pytest.mark.parametrize("habit", HABITS)
def test_each_runs_its_own_code_with_its_own_globals(tmp_path, habit):
    """Two instances of one model, and another model whose files have the same names."""
    top, step = HABITS[habit]
    content = fmus.content_of(fmus.build("python", tmp_path))
    (tmp_path / "models" / "ash").mkdir(parents=True)
    for name, offset in ("one", 100.0), ("two", 200.0):
        source = content["resources/python_lag.py"].decode().replace(STEP, step)
        files = {
            "python_lag.py": f"{top}\nOFFSET = {offset}\n{source}",
            "helper.py": f"KEPT, OFFSET = [], {offset}",
        }
        changed = content | {f"resources/{file}": text for file, text in files.items()}
        fmus.pack(tmp_path / "models" / "ash" / f"{name}.fmu", changed)
    units = {"a": ("one", 1.0), "b": ("one", 2.0), "c": ("two", 3.0)}
    lines = [f'units.{u} = {{ model = "ash/{m}", parameters.gain = {g} }}' for u, (m, g) in units.items()]
    (tmp_path / "s.toml").write_text("\n".join(["step = 1", "stop = 3", *lines]))
    convoy("reference", tmp_path / "s.toml", "--models", tmp_path / "models", "-o", tmp_path / "result.csv")
    last = (tmp_path / "result.csv").read_text().splitlines()[-1].split(",")
    assert list(map(float, last[1::2])) == [101.0, 102.0, 203.0]


@pytest.mark.parametrize(
    ("step", "scouted"),
    [
        ("logging.warning('at %s', current_time)", True),
        ("f = open('own.log', 'a'); print(time.ctime(), self.y, file=f); f.close()", False),
        ("open(__file__).read()", False),
    ],
)
def test_a_default_build_has_scouts_even_if_it_logs(tmp_path, step, scouted):
    content = fmus.content_of(fmus.build("python", tmp_path))
    source = content["resources/python_lag.py"].decode().replace(STEP, f"{STEP}; {step}")
    top = "import logging, time; logging.basicConfig(filename='own.log', format='%(asctime)s %(message)s')"
    description = content["modelDescription.xml"].replace(b'ExecutionTool="false"', b'ExecutionTool="true"')
    assert b'needsExecutionTool="true"' in description
    content |= {"resources/python_lag.py": f"{top}\n{source}", "modelDescription.xml": description}
    found = probe(unpack(fmus.pack(tmp_path / "default.fmu", content), tmp_path / "unpacked"))
    assert found.problem is None
    assert (found.scouts_problem is None) == scouted, found.scouts_problem
