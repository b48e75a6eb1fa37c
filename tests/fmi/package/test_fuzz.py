"""Specs and rows come from the network. Whatever they hold, the native loop stays inside its buffers."""

import math
import random
import struct

import pytest

from convoy.errors import Refused
from convoy.fmi.package.cell_layout import Batch
from convoy.fmi.run.group import Group, ModelError
from convoy.fmi.run.homes import ThisProcess
from convoy.fmi.run.loop import Loop
from convoy.scenario.model.plan import Feed, GroupSpec, UnitSpec

WILD = [-(2**63), -1, 0, 1, 2, 33, 2**24, 2**24 + 1, 2**31, 2**32, 2**61, 2**63 - 1, 2**64]
VALUES = [
    *WILD,
    None,
    True,
    1e300,
    math.nan,
    "",
    "\ud800",
    "x" * 999,
    b"\0",
    [],
    [[1]],
    ["a", "b"],
    [1.0] * 6,
    {},
]


def mostly(rng, usual, others=WILD):
    return usual if rng.random() < 0.95 else rng.choice(others)


def random_spec(rng, model):
    outputs = rng.sample(model.outputs, rng.randrange(6))
    feeds = [
        Feed(
            mostly(rng, variable.name, ["", "Float64_out"]),
            mostly(rng, rng.randrange(3 if (inside := rng.random() < 0.2) else 70)),
            inside,
            mostly(rng, rng.randint(1, 4)),
            mostly(rng, rng.randint(1, 4)),
            mostly(rng, None, [(math.inf, 1.0), (2.0, 1.0)]),
        )
        for variable in rng.sample(model.inputs, rng.randrange(5))
    ]
    parameters = {v.name: rng.choice(VALUES) for v in model.parameters if rng.random() < 0.03}
    name = mostly(rng, "a", ["", "../x", "\0", "%s" * 999])
    unit = UnitSpec(name, "echo", model.sha256, "", parameters, tuple(feeds), tuple(v.name for v in outputs))
    output_cells = mostly(rng, sum(variable.cells for variable in outputs))
    return GroupSpec(
        mostly(rng, 0.01, [0.0, -1.0, math.nan]), (unit,), mostly(rng, 100, [-1, 0, 2**40]), output_cells
    )


def random_rows(rng, cells):
    return b"".join(struct.pack("<Q", mostly(rng, rng.randrange(257)) % 2**64) for _ in range(cells))


@pytest.mark.parametrize("version", [2, 3])
def test_a_random_spec_runs_or_is_refused(bench, version):
    model, rng, stepped = bench.model("echo", version), random.Random(version), 0
    for _ in range(600):
        spec = random_spec(rng, model)
        try:
            group = Group(spec, [model], bench.folder)
        except Refused:
            continue
        try:
            group.read()
            group.set(random_rows(rng, mostly(rng, spec.input_cells, [0, 1, 101])))
            group.start()
            done, rows = group.advance(
                random_rows(rng, spec.input_cells * 6), mostly(rng, 6, [-1, 7, 2**62]), 9
            )
            assert len(rows) == done * spec.output_cells * 8
            stepped += done == 6
        except (ModelError, ValueError):
            pass
        group.close()
    assert stepped > 50


@pytest.mark.parametrize(
    "batch",
    [
        Batch(-1, bytes(4), bytes(4), 1),
        Batch(13, bytes(4), bytes(4), 1),
        Batch(0, bytes(8), bytes(4), 1),
        Batch(0, bytes(4), bytes(4), 0),
        Batch(0, bytes(4), bytes(4), 2),
        Batch(0, bytes(4), struct.pack("<I", 4), 1),
        Batch(0, bytes(4), b"\xff" * 4, 1),
        Batch(11, bytes(4), struct.pack("<I", 2), 3),
        Batch(11, bytes(4), bytes(4), 2**62),
    ],
)
def test_the_native_loop_checks_a_batch_itself(bench, batch):
    model = bench.model("echo", 3)
    loop = Loop(ThisProcess(bench.folder), 4, 4, 4, 4)
    library = f"{model.folder}/{model.binary.path}".encode()
    loop.add_unit(
        b"",
        library,
        "",
        3,
        "a",
        model.guid,
        f"{model.folder}/resources/",
        b"",
        False,
        model.pace(0.01),
        has_own_stack=True,
        has_own_heap=True,
    )
    for gets in (False, True):
        with pytest.raises(ValueError, match=r"wrong type or size|outside its row"):
            loop.add_batch(0, batch, gets, False, False)
    with pytest.raises(ValueError, match=r"wrong type or size|outside its row"):
        loop.assign(0, batch, bytes(32), False)
    with pytest.raises(ValueError, match="no such unit"):
        loop.add_batch(1, Batch(0, bytes(4), bytes(4), 1), True, False, False)
    loop.close()
