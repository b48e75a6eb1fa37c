# Rounding erased the small difference of two large outputs

**How it showed.** After an hour at 3,000 rpm, two shaft angles were rounded to 0.1 rad, and their twist of 0.0123 was lost.
Found by reading the manual.

**Cause.** Outputs kept 8 or 9 digits, however large they grew.

**Fix.** An output also keeps the tolerance's decimals, 5 by default, up to 13 digits.

**Cost.** None that could be measured. [One more decimal](../solver-traces.md#what-it-costs) cost a fifth of the pace.

**Test.** `test_the_twist_between_two_shafts_survives_their_turning`, in `tests/fmi/run/test_solver_traces.py`.
