# 802: Gaps were fed, or bridged beyond `max_gap`

**How it showed.** A held channel lasted through any length of `SNA` at its end, and J1939's unnamed gaps escaped `max_gap`. A check read an empty cell at the stop time as the sample before it.
`named_gaps = [255]` fed 255 where the file had no name for it. Found by a tester (a model) of [stated inputs](../stated-inputs.md).

**Fix.** All gaps reach the one place that measures them, and a run reaches its last row. A listed number that occurs, but is a code of no used column, is refused. Files with raw frames are exempt, as J1939 has codes without names.

**Not taken.** Leaving that number out everywhere. The list holds for all channels, so a gear's 7 would cut holes in a speed.

**Test.** Under `tests/scenario/read`, by this bug's number.
