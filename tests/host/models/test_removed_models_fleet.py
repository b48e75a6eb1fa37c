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
    deadline_s = time.monotonic() + 60
    while "s/m" in lab.convoy("models", "--json").stdout:  # until the host has said what it holds
        assert time.monotonic() < deadline_s
        time.sleep(0.2)
    assert lab.convoy("submit", "run.toml").returncode == 2
    lab.fleet("kill", "s-1")
    assert lab.convoy("submit", "run.toml").returncode == 2
