# 5274: A successor pinned no build

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** Its host could not fetch a replaced build, and it stalled for good.

**Cause.** A waiting run is pinned by its batch's list of builds, and a successor's was empty.

**Fix.** The old run's log pins its builds until the successor ends, and so does the successor's own.

**Cost.** None.

**Test.** `test_a_successor_pins_its_builds_from_its_birth_to_its_end` in `tests/broker/restore/test_successors.py`.
