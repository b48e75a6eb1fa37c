"""What a host makes of a run's date. tests/promises/test_clocks.py has what a broker does."""

from convoy.scenario.model.interface import DAY_S
from convoy.scenario.resolve import dates

NOW = 1_800_000_000


def test_a_host_believes_a_date_for_a_month_beyond_its_owners_limit():
    ages_days = [-34, 0, 3, 33, 34]
    believed = [dates.is_believable(NOW - days * DAY_S, 3, NOW) for days in ages_days]
    assert believed == [False, True, True, True, False]
