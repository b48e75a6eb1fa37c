"""The rig is run by hand. This only keeps its imports, models and loop working."""

import fmpy
from support.lab import Lab

from rig import __main__, odd, oracle


def test_a_slow_unit_gets_a_mean_of_the_same_step_and_an_event(tmp_path):
    assert __main__.PLANS["coupling"].extras["coupling"]
    odd.build_model(tmp_path, "s/clock", odd.PASS, step="R[2] = m->s.k;")
    odd.build_model(tmp_path, "s/echo", odd.PASS, 3, step="R[2] = R[1];")
    for name in "clock", "echo":
        fmpy.extract(str(tmp_path / f"models/s/{name}.fmu"), str(tmp_path / "s" / name))
    path = Lab(tmp_path).scenario(
        "run",
        {"b": ("echo", "step = 0.02"), "a": "clock"},
        [("a.y", "b.u", "delay_steps = 0\naverage = true")],
        step=0.01,
        stop=0.04,
        more='[[events]]\ninput = "b.u"\nat = 0.02\nadd = 10',
    )
    assert oracle.plain_loop(path, tmp_path)[1][:, 0].tolist() == [0, 0, 1.5, 1.5, 13.5]
