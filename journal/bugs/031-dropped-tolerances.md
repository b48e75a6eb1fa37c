# Repeated tolerances overwrote each other

**How it showed.** A move of 0.5 V passed `--abs-tol 1 --abs-tol 'pack.*=5 mV' --abs-tol 'pack.*=0.1 K'`.
Found by the directed tests of 0.4.0.

**Cause.** Tolerances went into a dict by pattern, so two with one pattern and different units became one. They were
also sorted, with patterns last, against the documented order.

**Fix.** They stay a list, in the order given, and the last that fits counts. One that never counts, because a later and
looser one covers its pattern, is refused.

**Cost.** `--abs-tol 'pack.*=1 mV' --abs-tol 1` used to mean the strict one for the pack, and is now refused. Following
the order in silence would have turned its failures into passes.

**Test.** `test_of_repeated_tolerances_the_last_that_fits_counts` and `test_patterns_and_units_choose_the_signals` in
`tests/client/compare/test_tolerances.py`.
