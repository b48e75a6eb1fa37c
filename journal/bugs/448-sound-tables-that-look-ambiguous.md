# 448: Two kinds of sound table are refused (open)

**How it showed.** A plain `time` of 1,800 s beside a simulator's wall clock of 2 s may be in ms. A sweep with one `factor` over speed files
is refused if their titles say `Ambient in °C` and `Ambient in °F`. Release 0.4.0 ran both. Found by a tester (a model) of sheets and
recordings.

**Cause.** The fixes of 384 and 385. The first table looks just like a log in ms. In the second, a factor may turn any quantity into the
input's, so no title's unit can be ruled out.

**Open.** No change was tried, as narrowing either guard lets wrong inputs through. A unit in the column's heading ends both refusals.

**Test.** In `tests/scenario/test_margins.py`, by this bug's number.
