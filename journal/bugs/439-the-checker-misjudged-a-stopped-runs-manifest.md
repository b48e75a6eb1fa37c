# 439. The checker now and then misjudged the manifest of a run that a stop had ended

**How it showed.** `test_the_checker_accepts_only_the_right_last_row` failed twice under load. Found by the project's own tests.

**Cause.** A run with all its rows is `running` while it is computed again, and status names its stop only once it has finished. A partial result from that moment has every row,
and says `partial`. The checker knew the end from later statuses, and demanded the opposite.

**Fix.** The checker takes either for such a run's partial result, if it was asked for before any status had shown the run finished. A whole result, and any later one, is judged as before.
Naming the stop earlier would change what `steps` means to scripts while a run is under way.

A tester (a model) confirmed the cause, and found that a slow first status hid the planned steps. Those are now the most that any status shows.

**Cost.** A wrong `partial` goes unseen from such a run's end until the recorder has heard of it.

**Test.** `tests/promises/test_checker_manifests.py`.
