# 217: a connector's unit was ignored where the model had another

**How it showed.** 20 on a connector in degC ran as 20 K. Found by a tester (a model) of the readers.

**Cause.** The model's unit replaced the connector's, and they were never compared.

**Fix.** SSP takes the variable's unit only where the connector has none, and does not say whether a different one
corrects the model's or is converted to it. So each way is computed with the model's unit alone, and again through the
connector's. If the results differ, the import is refused.

Units that cannot be converted, such as degC and V, or `hp` with no definition, were at first not compared. Now they are
refused too, unless the way only converts between two known units. An `Integer` value is judged like a `Real`.

**Cost.** Two names for one unit are refused if neither is defined, and they differ by more than punctuation or a known
spelling. `1` and `-` contradict only another ratio, since people write them for a unit that they do not know.

**Test.** `test_a_connector_that_contradicts_its_model_is_refused_where_it_matters` in `tests/scenario/ssp/test_ssp.py`, and
in `tests/scenario/read/tables/test_everyday_files.py` by this bug's number.
