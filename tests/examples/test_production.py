"""These tests hold `production` to its description, so that it cannot be softened."""

import subprocess
import sys
from collections import Counter

import fmpy
import numpy as np
import pyarrow.parquet

from convoy.examples.write import make, save


def test_its_size_links_and_awkward_models():
    example, hard = make("production"), make("hard")
    assert (len(example.scenarios), example.steps) == (400, 180_000)
    assert {supplier.link_mbit_s for supplier in example.suppliers.values()} == {200}
    runs = Counter(unit.model for scenario in example.scenarios for unit in scenario.units.values())
    assert (runs["bms_logging"], runs["supervisor"], runs["dc_link_licensed"]) == (400, 40, 40)
    for scenario, plain in zip(example.scenarios, hard.scenarios, strict=True):
        assert (len(set(scenario.keep)), scenario.tables) == (60, ["cycle"])
        assert set(plain.units) - set(scenario.units) == {"route"}
        assert len(scenario.connections) >= len(plain.connections)
    assert example.tables["cycle"](180_000).count("\n") == 1 + 180_001


def test_a_vehicle_of_wide_models_and_a_python_one_follows_the_table(tmp_path):
    example = make("production", runs=10, steps=6000)
    example.scenarios = example.scenarios[9:]
    example.scenarios[0].units["dc_link"].model = "dc_link"  # the same, without its wait
    (scenario,) = save(example, tmp_path)
    assert save(example, tmp_path) == [scenario]  # it would be refused if a byte differed
    for fmu in tmp_path.glob("models/*/*.fmu"):
        variables = fmpy.read_model_description(fmu).modelVariables
        assert sum(variable.causality == "output" for variable in variables) == 200
    path = tmp_path / "result.parquet"
    subprocess.run([sys.executable, "-m", "convoy", "reference", scenario, "-o", path], check=True)
    result = pyarrow.parquet.read_table(path)
    assert result.num_columns == 1 + 60
    cycle = np.loadtxt(tmp_path / "tables/cycle.csv", delimiter=",", skiprows=1)[:, 1]
    assert cycle.max() > 10
    assert np.median(np.abs(result["body.speed"].to_numpy() - cycle)) < 1.5
    for unit in "supervisor", "motor":
        assert len(np.unique(result[f"{unit}.diagnostic0"])) > 5000
