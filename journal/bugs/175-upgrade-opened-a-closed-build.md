# 175. The upgrade opened a closed build

**How it showed.** While a host was stopped for its upgrade, its owner replaced a closed build and then opened the model. The customer could
run the old build. Found by a tester (a model) of operating.

**Cause.** An earlier release stored no terms with a build, so the fix of bug 76 gave it the present ones.

**Fix.** It gets those only if its file is still in the folder. Any other serves only the customers whose runs pin it.

**Cost.** A rerun on a build that was replaced before the upgrade is refused until its file is put back, unless a run of that customer has
pinned it since.

**Test.** `test_the_upgrade_opens_no_build_whose_file_is_gone` in `tests/host/models/test_closed_builds.py`.

**What remains.** For the customers who pin it, such a build keeps the parameters and outputs that its model has at the host's first start on this release.
If the owner opened more for its successor before that, they get those too. No fix is possible: 0.4.0 stored nothing of the earlier policy, and had itself opened the build
by any change that it ran with. Closing them all would stall runs under way that set some.
`test_a_build_that_is_pinned_after_the_upgrade_stays_narrow` is expected to fail there.
