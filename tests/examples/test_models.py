"""The stand-in FMUs, seen only through FMPy."""

from contextlib import ExitStack

import fmpy
import numpy as np
import pytest
import zstandard
from fmpy.fmi1 import FMICallException
from fmpy.validation import validate_fmu

from convoy.errors import ConvoyError
from convoy.examples.build import build
from convoy.examples.catalogue import RECIPES

STEP_S = 0.01
QUICK = {name: recipe for name, recipe in RECIPES.items() if "SLOW_START" not in recipe.macros}


class Instance:
    """An initialised FMU of either version, whose inputs wander about their start values."""

    def __init__(self, path, folder, cleanup):
        self.description = fmpy.read_model_description(path)
        self.fmu = fmpy.instantiate_fmu(fmpy.extract(path, folder), self.description, "CoSimulation")
        cleanup.callback(self.fmu.freeInstance)
        self.fmi2 = self.description.fmiVersion == "2.0"
        self.get = self.fmu.getReal if self.fmi2 else self.fmu.getFloat64
        self.set = self.fmu.setReal if self.fmi2 else self.fmu.setFloat64
        if self.fmi2:
            self.fmu.setupExperiment()
        self.fmu.enterInitializationMode()
        self.fmu.exitInitializationMode()

    def variables(self, causality):
        return [v for v in self.description.modelVariables if v.causality == causality]

    def access(self, verb, variable):
        return getattr(self.fmu, verb + variable.type)

    def run(self, first, last):
        rows = []
        for k in range(first, last):
            for v in self.variables("input"):
                wander = k % 7 // 5 if v.type.startswith("Int") else k % 7 / 7
                self.access("set", v)([v.valueReference], [type(wander)(v.start) + wander])
            self.fmu.doStep(k * STEP_S, STEP_S)
            rows.append([self.access("get", v)([v.valueReference])[0] for v in self.variables("output")])
        return np.array(rows).tobytes()

    def save(self):
        state = self.fmu.getFMUState()
        data = self.fmu.serializeFMUState(state)
        self.fmu.freeFMUState(state)
        return data

    def restore(self, data):
        state = self.fmu.deserializeFMUState(data)
        self.fmu.setFMUState(state)
        self.fmu.freeFMUState(state)


@pytest.fixture(autouse=True)
def working_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def start(stand_ins, tmp_path_factory):
    with ExitStack() as cleanup:
        yield lambda name: Instance(stand_ins[name], tmp_path_factory.mktemp(name), cleanup)


@pytest.mark.parametrize("name", QUICK)
def test_an_fmu_is_valid_and_runs(name, stand_ins):
    assert validate_fmu(str(stand_ins[name])) == []
    result = fmpy.simulate_fmu(stand_ins[name], stop_time=0.5, output_interval=STEP_S)
    assert len(result) == 51
    assert np.isfinite(result.tolist()).all()


@pytest.mark.parametrize("name", [name for name, recipe in QUICK.items() if recipe.saves_state])
def test_a_state_restores_exactly_into_another_copy_of_the_library(name, start):
    original, copy = start(name), start(name)
    original.run(0, 20)
    copy.restore(original.save())
    assert copy.run(20, 40) == original.run(20, 40)


def test_the_bms_declares_and_enforces_that_it_cannot_save_state(start):
    bms = start("bms")
    assert not bms.description.coSimulation.canGetAndSetFMUstate
    assert not bms.description.coSimulation.canSerializeFMUstate
    with pytest.raises(FMICallException):
        bms.save()


@pytest.mark.parametrize("name", ["lag2", "lag3"])
def test_misuse_is_an_error(name, start):
    lag = start(name)
    for variable in lag.variables("output") + lag.variables("parameter"):
        with pytest.raises(FMICallException):
            lag.set([variable.valueReference], [1.0])
    with pytest.raises(FMICallException):
        lag.get([99])
    with pytest.raises(FMICallException):
        lag.fmu.doStep(5 * STEP_S, STEP_S)
    with pytest.raises(FMICallException):
        lag.restore(lag.save()[:-1])


def test_a_third_of_the_heavy_packs_incompressible_50_mb_keeps_changing(start):
    pack = start("cells_heavy")
    states = [pack.save()]
    for first in (0, 3000):
        pack.run(first, first + 3000)
        states.append(pack.save())
    assert len(states[2]) == pytest.approx(50e6, rel=0.01)
    assert len(zstandard.compress(states[2])) > 0.99 * len(states[2])
    words = [np.frombuffer(state, np.uint32) for state in states]
    assert np.mean(words[0] != words[1]) == pytest.approx(1 / 3, abs=0.005)
    assert np.mean(words[1] != words[2]) == pytest.approx(1 / 3, abs=0.005)


@pytest.mark.parametrize("variant", ["cells_fine", "cells_finest", "cells_heavy"])
def test_a_costlier_pack_gives_other_bits_of_the_same_answer(variant, start):
    plain, costly = start("cells").run(0, 50), start(variant).run(0, 50)
    assert costly != plain
    np.testing.assert_allclose(np.frombuffer(costly), np.frombuffer(plain), rtol=1e-5)


def test_the_chillers_solver_follows_its_tolerance(stand_ins):
    def heat(tolerance):
        values = {"on": 1, "tolerance": tolerance}
        result = fmpy.simulate_fmu(
            stand_ins["chiller"], stop_time=1, output_interval=STEP_S, start_values=values
        )
        return result["heat"]

    best = heat(1e-13)
    loose, usual = (np.abs(heat(tolerance) - best).max() for tolerance in (1e-4, 1e-9))
    assert 0 < usual < loose / 100


def test_the_logging_bms_writes_a_line_each_second(start, tmp_path):
    assert start("bms_logging").run(0, 250) == start("bms").run(0, 250)
    assert [line[:3] for line in (tmp_path / "bms.log").read_text().splitlines()] == ["1 s", "2 s"]


def test_builds_repeat_byte_for_byte(stand_ins):
    assert build(["motor", "cells"]) == {name: stand_ins[name].read_bytes() for name in ("motor", "cells")}


def test_a_missing_compiler_is_named(monkeypatch, tmp_path):
    monkeypatch.setenv("CC", str(tmp_path / "no-cc"))
    with pytest.raises(ConvoyError, match=r"need a C compiler.*no-cc"):
        build(["lag2"])
