# Raising `text_bytes` failed waiting runs and stranded running ones

**How it showed.** Found by the directed tests of 0.4.0. After an owner raised it, a waiting run failed with "the outputs fill 130
cells, not 34", and a run that lost its worker stalled for good.

**Cause.** A plan fixes the place of each signal in a row, but the host laid out the row by today's policy.

**Fix.** A unit's spec pins the room for texts (`UnitSpec.text_cells`), and the host fits the model to it. Only the variables' sizes
depend on it, so nothing is prepared twice. A host refuses, in those words, a run whose text signals have more room than it now allows.

**Cost.** Runs that an earlier release accepted pin nothing, and still need the value that they were accepted with.

**Test.** `tests/host/models/test_text_room_fleet.py`, and `test_a_run_has_no_more_room_for_a_text_signal_than_its_owner_now_allows` in
`tests/host/owner/test_policy.py`.
