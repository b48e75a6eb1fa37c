# 136: a check passed in mixed units beside `Pmin_hp`

**How it showed.** 5 kW passed a floor of `constants.Pmin_hp = 100`, and likewise of `PminkW` and `rated_kilowatts`.
Found by a tester (a model) of the clients.

**Cause.** A doubt about a constant's name counted only if a whole word was a unit that can be converted.

**Fix.** `headings.hints_at_unit` also knows the units that cannot be converted, and those that are joined to a word.
Only units of the signal's quantity count.

`hp` counts at the end of a word in any letter case, and `ft` after a consonant, where no English word has it.

**Cost.** Such a constant needs its unit in its value.

**Open in 0.5.0.** A name in which the unit is also an ordinary part of a name. `T_c_derate = 60` may be in Celsius,
but `T_c` is the usual symbol for a coolant's or a cell's temperature, and for that user the same line is right in
kelvin. `aft` and `lift` are no feet. Only refusing every plain constant for an input with a unit would cover them, and
those are ordinary and right today. The manual states the rule: a plain number is in its input's unit.

**Test.** `test_a_word_that_may_be_a_unit_neither_scales_a_check_nor_is_ignored` in
`tests/scenario/read/tables/test_column_units.py`, and in `tests/scenario/read/tables/test_everyday_files.py` by this bug's number, where one
case is expected to fail.
`test_the_same_bytes_are_also_ordinary_files` in `tests/scenario/read/tables/test_everyday_files.py` has the ordinary reading of such a file, which any
fix would have to break.

**Closed in 0.6.0,** by [stated inputs](../stated-inputs.md). A constant that meets a unit of measure must state its own, whatever its name.
The test is now in `tests/scenario/read/tables/test_column_units.py`.
