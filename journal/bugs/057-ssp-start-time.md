# An SSP start time was dropped

**How it showed.** A system that starts at 100 s ran its models from 0, with a note.
Found by the directed tests of 0.4.0.

**Cause.** The importer did not write `start`.

**Fix.** Every unit gets the start time. The result still counts from 0, and the note says so.

**Cost.** Nothing.

**Test.** `test_libcosims_step_is_found_and_a_late_start_is_every_units` in `tests/scenario/ssp/test_ssp.py`.
