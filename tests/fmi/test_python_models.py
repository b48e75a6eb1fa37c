"""PythonFMU models that share a process do not share their modules."""

import pytest
from support import fmus
from support.fleets import convoy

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
