# 561. With `m.fmu` and `m.FMU` in its folder, a host offered either

**How it showed.** Found by a tester (a model) of the operator's tools, by reading. A build that comes from Windows can land beside its predecessor in this way.

**Cause.** The later entry of the folder won, and a folder has no order.

**Fix.** The pair counts as a broken file: the log, `status` and `check` name it, and the previous version goes on.

**Cost.** None.

**Test.** `test_two_files_of_one_model_are_named_and_neither_is_offered` in `tests/host/models/test_library.py`.
