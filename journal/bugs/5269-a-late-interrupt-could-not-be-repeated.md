# 5269: `recover` could not be repeated after a late interrupt

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** Interrupted while it wrote the machines' folders, it refused its own output folder.

**Cause.** `founding.json` was taken to mean that it had ended.

**Fix.** The file `recovering` alone says so. A repeat clears all that a try writes, unless a node has data there, and `convoy deploy` refuses such a folder.

**Cost.** None.

**Test.** `test_an_interrupted_recovery_is_no_source_and_its_repeat_starts_afresh` in `tests/fleet/test_recover.py`.
