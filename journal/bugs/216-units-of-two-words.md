# 216: a unit of two words was lost in a constant's name

**How it showed.** 50 m/s passed a ceiling of `v_km_h_cruise = 130`. `T_deg_c_preheat`, `Tmin_oC` and `tq_min_lb_ft` did
the like. Found by a tester (a model) of the readers.

**Cause.** A doubt counted only if one word alone was a unit.

**Fix.** Neighbouring words are also tried together. `oC` and `oF` are spellings of the degrees.

**Cost.** Such a constant needs its unit in its value. One small letter before an unknown word, as in `T_c_derate`, is
still no unit, since it more often means a cell or a coolant.

**Test.** `test_a_word_that_may_be_a_unit_neither_scales_a_check_nor_is_ignored` in
`tests/scenario/read/tables/test_column_units.py`.
