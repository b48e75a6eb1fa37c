# 175. The upgrade opened a closed build

**How it showed.** While a host was stopped for its upgrade, its owner replaced a closed build and then opened the model. The customer could
run the old build. Found by a tester (a model) of operating.

**Cause.** An earlier release stored no terms with a build, so the fix of bug 76 gave it the present ones.

**First fix, in 0.5.0.** Such a build served only the customers whose runs pinned it. They still got its successor's parameters and outputs. We wrote that no fix was possible,
as 0.4.0 had stored nothing of the earlier policy. That was true only of the host: the directory's log has every interface that a build published.

**Fix.** In [the record of closings](../closing-is-a-record.md), the build keeps what it last published as its model's file.

**Cost.** A run that 0.4.0 accepted on more than that stalls, until the file is put back.

**Tests.** `test_a_build_of_0_4_keeps_what_it_last_published` in `tests/broker/directory/test_closings.py`, and `test_the_upgrade_opens_no_build_whose_file_is_gone` in `tests/host/models/test_closed_builds.py`.
