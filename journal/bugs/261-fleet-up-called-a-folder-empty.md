# 261: `fleet up` could say that a folder of models held none

**How it showed.** Twice, with models that took over 5 s to prepare. Found by a tester (a model) of the public FMUs.

**Cause.** It believed a host's report, which can be 2 s older than the host's being ready.

**Fix.** It looks into the folder too.

**Cost.** None.

**Test.** `test_a_report_from_before_the_models_were_ready_does_not_make_their_folder_empty` in `tests/fleet/test_fleet.py`.
