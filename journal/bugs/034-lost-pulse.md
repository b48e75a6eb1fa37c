# With a time tolerance, a pulse that had gone passed

**How it showed.** A pulse of 900 for 40 ms was missing from the later run, and `--time-tol 0.02` said `within
tolerance`.
Found by the directed tests of 0.4.0.

**Cause.** Each new value was looked for among the old ones nearby, and never the reverse. Zero was always nearby.

**Fix.** Both ways are tested, and a row is outside if either fails. A relative tolerance is of the earlier value in
both.

**Cost.** The search in time runs twice, and holds neighbouring rows of both runs.

**Test.** `test_a_pulse_that_has_gone_counts_like_a_new_one`, and the property test against a plain tube, in
`tests/client/compare/test_tolerances.py`.

**Tried.** Plain symmetry fails every ramp that is one step late, as the later run ends before it reaches the last
value. Excusing the last rows altogether would hide a pulse there. So the later run gets one more row, with the earlier
one's last value.
