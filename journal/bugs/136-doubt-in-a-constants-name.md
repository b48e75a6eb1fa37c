# 136: a check passed in mixed units beside `Pmin_hp`

**How it showed.** 5 kW passed a floor of `constants.Pmin_hp = 100`, and likewise of `PminkW` and `rated_kilowatts`.
Found by a tester (a model) of the clients.

**Cause.** A doubt about a constant's name counted only if a whole word was a unit that can be converted.

**Fix.** `headings.hints_at_unit` also knows the units that cannot be converted, and those that are joined to a word.
Only units of the signal's quantity count.

**Cost.** Such a constant needs its unit in its value. Two small letters count as a unit after a quantity or a qualifier, as in `Pminhp`.
At the end of an unknown word, as in `floorft`, they still count as part of it if words end so, since `shaft` and `pumps` would otherwise be refused.
That case of the test is expected to fail.

**Test.** `test_a_word_that_may_be_a_unit_neither_scales_a_check_nor_is_ignored` in
`tests/scenario/test_column_units.py`.
