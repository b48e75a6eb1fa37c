# 716. A display unit beside plain numbers was dropped

**How it showed.** A parameter in N/m has the display unit N/mm. A column of `25 N/mm` and `30` ran as 25,000 and 30. So did a grid, and numbers under a row that held only `N/mm` ran in N/m.
With km/h each is refused or converted. Found by a tester (a model) of the clients, on a fleet.

**Cause.** The client kept only those mentions of units that are on Convoy's own lists, before it knew any model. And the comparison with a variable's unit ignored its display units.

**Fix.** The word after a neighbouring value is kept as a mention, and so is a lone word within four lines of its heading. A further tester (a model) found that one line was too few. It counts if it is one of the variable's display units, and means another scale.

**Cost.** Such sheets are refused until their heading has its unit. Values with over 20 different unknown words are taken for texts.

**Open in 0.5.0.** A title in running text, such as `Spring rates (N/mm)`, names its unit in unknown words, which is bug 375. A display unit in a spare column is passed over too:
remarks are searched only for usual units, as a column may have 20 mentions, and remarks have any number of words.

**Test.** `test_a_plain_number_near_a_display_unit_is_refused` in `tests/scenario/read/tables/test_models_units.py`. `test_a_display_unit_in_a_spare_column_is_not_dropped` is expected to fail.

**Closed in 0.6.0,** by [stated inputs](../stated-inputs.md). A case's number states its unit or is refused, so nothing near it need be searched.
The test is now in `tests/scenario/read/tables/test_models_units.py`.
