# 274: a library that a model opens was in no platform after an unusual probe

**How it showed.** Found by a tester (a model) of the hosts. A model that needs a stop time, a parameter or certain inputs opened a library by itself. After that library's update the platform stayed, and a rerun gave other bits.

**Cause.** `qualify.probe` dropped the loaded libraries together with the rows, unless the probe went as usual.

**Fix.** Loaded libraries are a part of the platform by themselves, before the rows. It is there whenever two passes reach step 4 with the same
libraries, whatever start or inputs they needed.

That left a model that cannot take four steps with its default parameters, or opens a library later. Counting what a failed probe had loaded was rejected:
a refused licence stops a model half way through its libraries, and would set its host apart. So a rerun's rows are now
[compared with its original's](../checking-reruns.md), and it fails if they differ. Such a library is still in no platform.

**Test.** `tests/host/models/test_platform_changes_fleet.py` and `tests/broker/runs/test_reruns_fleet.py`.

**Open.** So such a rerun fails, where it could have waited for a host with the old library. `test_an_update_of_a_library_that_no_probe_saw_changes_the_platform` is expected to fail.

**Tried, and taken out.** Every library of the host whose name stands in the model's binary was counted. That passed the test. But a model that only names one, as for a solver that it is never asked to use, then got
a new platform with each update of that (`test_a_library_that_a_model_only_names_is_no_part_of_its_platform`). Such an update would strand runs under way ([352](352-a-begun-run-outlived-its-platform.md)), and so would the upgrade
that brought the rule. Names that a model puts together or reads from a file would still be missed. And the gain is small: with the old library gone from all hosts, the rerun is refused where it now fails.
