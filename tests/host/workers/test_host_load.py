"""What a host reports as its lag."""

import pytest

from convoy.host.load.host_load import Meter


def lag_s(probe_times, waited_s):
    """Of a host whose answers each take 0.1 s of CPU."""
    meter = Meter(None)
    meter.note_probe(1e-4)
    for _ in range(100):
        meter.note_probe(probe_times * 1e-4)
        meter.note_answer(0.1 + waited_s, 0.1)
        meter.tick(0.5)
    return meter.lag_s


@pytest.mark.parametrize("waited_s", [0.0, 0.03])
def test_a_costly_models_own_time_is_no_lag_on_a_sound_processor(waited_s):  # bug 2344
    assert lag_s(2.0, waited_s) == pytest.approx(waited_s, abs=1e-6)


def test_the_extra_time_of_a_throttled_processor_is():
    assert lag_s(5.0, 0.0) == pytest.approx(0.08)
