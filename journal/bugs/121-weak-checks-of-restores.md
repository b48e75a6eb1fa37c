# 121: checks of restores were too weak

**How it showed.** By reading. The chaos checker took any replay of a unit for the confirmation of its restore, even an earlier one.
`test_audits.py` accepted a failed run as well as a finished one.
Found by the directed tests of 0.4.0.

**Cause.** Recoveries and moves are two lists with no common order. Their steps give none, as a takeover or a rewind lowers them.

**Fix.** Each entry has a `number`, and a finished run's last one for each unit must be from step 0. No status may withhold a saved
row. `test_audits.py` requires every run to finish, and every saved row to be right at every moment.

**Cost.** One more field in status.

**Test.** The doctored records of `tests/promises/test_checker.py`.
