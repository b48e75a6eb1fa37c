"""A model that no host has any more is refused, also during an outage. No [policy] table is the control."""

import shutil
import time

import pytest
from support.lab import Y


@pytest.mark.heavy
@pytest.mark.parametrize("policy", ["policy.m.seats = 3", ""])
def test_a_removed_model_is_refused_while_its_supplier_is_out(lab, policy):
    file = lab.fmu("m", [Y])
    lab.fmu("other", [Y], step="R[2] = 1;")
    lab.up(more=policy)
    lab.run({"a": "m"})
    lab.fleet("kill", "s-1")
    file.unlink()
    shutil.rmtree(lab.dir / "nodes/s-1/data/models")  # or two days would have to pass
    lab.fleet("start", "s-1")
    time.sleep(5)
    assert lab.convoy("submit", "run.toml").returncode == 2
    lab.fleet("kill", "s-1")
    assert lab.convoy("submit", "run.toml").returncode == 2
