"""What libc does once in a process ends no scout, which is first to meet it in a coupled run."""

import pytest
from support.fmi import floats, pack, take


@pytest.mark.parametrize("zone", [None, ":/etc/localtime", "Asia/Tokyo", "ABC6"])
@pytest.mark.parametrize("call", ["localtime(&when)", "gmtime(&when)"])
def test_a_scout_may_be_first_to_read_the_time_zone(model, contained, monkeypatch, zone, call):  # bug 5372
    monkeypatch.setenv("TZ", zone or "")
    if not zone:
        monkeypatch.delenv("TZ")
    group = contained(model(step=f"time_t when = 3600 * u; y = u ? {call}->tm_hour : 0;"))
    take(group, [0])
    for hours in [0, 1, 2, 3], [0, 4, 5, 6]:  # the second goes back to before the first call
        answer = group.scout(pack(hours), 4, 60, insist=True)
    assert floats(answer.signals) == take(group, hours)


def test_a_scout_may_be_first_to_call_perror(model, contained):  # bug 5443
    group = contained(model(step='if (u) perror("out of range"); y = u;'))
    take(group, [0])
    assert floats(group.scout(pack([0, 1, 2]), 3, 60, insist=True).signals) == [0, 1, 2]
