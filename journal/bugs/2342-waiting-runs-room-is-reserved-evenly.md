# 2342: Waiting runs' room is reserved evenly

**Open.** Found by a review of 7361b0ec's documents and journal, as K16. With sites of four, four and one broker, two batches of 32 MB are accepted though the lone broker, which holds a copy of every run, has 50 MB. A run that then finds no room waits.

**Cause.** `disk_budget.placer` spreads earlier batches' waiting bytes equally over all brokers.

**A fix would** spread them as the sites' rule will. It was not tried.

**Test.** `test_no_more_waiting_runs_are_accepted_than_the_smallest_site_has_room_for` in `tests/broker/admission/test_admission.py` is expected to fail.
