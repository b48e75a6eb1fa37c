# 213: MDF samples were dropped or fed on a guess

**How it showed.** A flag {0 OK, 1 Fault} with the unit `bool` lost every fault, which the fix of 39 caused. A level fed
255 for `Not-Available` or `Out of range`. States with the unit `enum`, and {No fault, Minor fault, Major fault}, were
refused. Found by a tester (a model) of the readers.

**Cause.** Any text in the unit field made a channel measured, any name with `fault` in it was then a gap, and one
unknown name proved a list of states.

**Fix.** Only a scale or a known physical unit makes a channel measured. A code is left out only if its whole name says
that there is no value. A name of a fault also needs some sample that is a plain number. `No fault` is no fault. A named
code of 14 or more is no state if it lies beyond the unnamed ones, or is the only state. What is left is refused.

A code below 14 then still passed under any unknown name, as 7 for `Out of range` among 4 and 5. Now every code above 1
is refused if it is the only state, or lies beyond the unnamed samples. Exempt are a list in which most lower codes have
names too, and a gear selector's positions. That list of words only allows, so a word that it lacks gives a refusal.

Among measured values, a 0 whose name says that there is nothing to measure, such as `No target`, `No limit` or `Not set`, is now
refused too, until `named_values` lists it. A distance of 0 m is no safe reading of that.

**Cost.** `Error` in an unscaled channel with an unknown unit is refused, and so is `Initial position` among measured
values, or `Crawler` = 9 beside unnamed gears, until `named_values` lists it (381).

**Open in 0.5.0.** A code 0 or 1 under any other name, or in a channel with no unit and no scale, is fed as that number. So is a
code in a recording that has no unnamed sample, if its table names other states. Take the samples 4, 0, 5 with no unit, where 0 is
`No target`. As a count of targets, or a target's id, the 0 is the value, and that ordinary file is read rightly today. As a distance it
is a gap. The bytes are the same. With a unit, an unknown name at 0 has the structure of `Standstill` or `Pedal released`, which are
right today in any language.

**Test.** `test_no_sample_is_fed_or_dropped_on_a_guess` and `test_a_code_for_no_value_is_left_out_and_a_state_is_kept`
in `tests/scenario/read/tables/test_workbooks.py`, and in `tests/scenario/read/tables/test_everyday_files.py` by this bug's number, where one is
expected to fail. Its bytes are also in a test that passes, as the ordinary file.

**Closed in 0.6.0,** by [stated inputs](../stated-inputs.md). Each named code that occurs is declared as a value or a gap, and so is a reserved J1939 code within the database's range.
The test is now in `tests/scenario/read/tables/test_recordings.py`.
