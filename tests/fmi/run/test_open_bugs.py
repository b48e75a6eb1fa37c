"""What a group's scouts give away, and what its saved state holds."""

import pytest
from fmi.run.test_fits import fitted, waving
from support.fmi import started, take, unit
from support.lab import Lab, U, Y

from convoy.fmi.probe.describe import unpack


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2423: brokers get each fitted model")
def test_a_scouts_answer_does_not_state_its_models_gain_and_time_constant(bench, tmp_path):
    model = fitted(bench, tmp_path, "y += 0.5 * (4 * u - y);", waving)[-1]
    assert model.step_response(3) != pytest.approx([2, 3, 3.5], rel=1e-3)


def test_a_restored_unit_has_the_errno_that_it_left(bench, tmp_path):  # bug 2426
    fmu = Lab(tmp_path).fmu("m", [U, Y], top="#include <errno.h>", step="R[2] = errno; errno = ERANGE;")
    model = unpack(fmu, tmp_path / "m")
    first, second = (started(bench.group(unit(model))) for _ in range(2))
    take(first, [0.0])
    first.save(tmp_path / "state")
    second.restore(tmp_path / "state")
    assert take(second, [0.0]) == take(first, [0.0])
