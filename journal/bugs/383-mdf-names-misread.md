# 383: An MDF code 0, a prefixed state and a comment in CDATA were misread

**How it showed.** `Below range` ran as 0 degC beside a range scaled as x - 40. `Gear_D` ran as reverse. "Vehicle speed in km/h" in a CDATA
section ran as m/s. Found by a tester (a model) of the readers.

**Cause.** Only a table's default was asked what it makes of 0. States were compared by their whole names. The CDATA section was taken for a tag.

**Fix.** Every scale of the conversion must keep 0. Names are also compared without the words that most of them share, and a lone name by each
of its words. A CDATA section keeps its text.

**Cost.** Such files are refused, until they have `named_values`, a `map` or a unit. States whose names resemble none of the input's are still fed by number.

**Test.** In `tests/scenario/read/tables/test_mdf_conversions.py`, by this bug's number.
