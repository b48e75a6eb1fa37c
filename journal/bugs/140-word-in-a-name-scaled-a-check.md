# 140: a check multiplied `p_atm = 101325` by 101325

**How it showed.** A tank at 9 bar passed a limit of 3 bar above `constants.p_atm`. The fix of
[29](029-unit-in-column-name.md) caused it. Found by a tester (a model) of the clients.

**Cause.** A unit was read out of a free name, and a check converted without being asked. A short list excepted `min`,
`in` and the like.

**Fix.** A name's unit changes a value only if it is written as no word is: a small letter before a capital (`kW`,
`degC`), or with `°` or `%`. Any other that would change the value is refused, with the advice to state the unit. That
holds for columns and constants in checks, for constants on connections, and for the unit of a kept column.

**Cost.** `limit_C` and `v_kmh` in a check need their unit in brackets, unless a connection converts them. A constant
such as `p_atm` or `t_min` needs its unit or a `factor`, also where 0.4.0 took it rightly.

**Test.** `test_a_word_that_may_be_a_unit_neither_scales_a_check_nor_is_ignored` and the two after it in
`tests/scenario/read/tables/test_column_units.py`.

**Set aside.** Adding `atm` to the list leaves `p_bar`, `T_C` and `day_length`. Ignoring constants' names brings 29
back.
