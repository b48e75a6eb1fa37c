"""The Python API takes numpy's values where it takes Python's."""

import numpy as np
from support.lab import Y

from convoy import Client


def test_a_selection_and_a_priority_may_be_numpys(lab):  # bug 374
    lab.fmu("still", [Y])
    lab.up()
    with Client(lab.dir / "profile.toml") as client:
        [run] = client.wait(client.submit(lab.scenario("car", {"a": "still"}), priority=np.int64(3)))
        result = client.result(run, signals=np.array(["a.y"]), start_s=np.float64(0.5), every=np.int64(2))
        assert result.table().num_rows == 3
