# Two FMUs of one name ran as one model

**How it showed.** `front/motor.fmu` and `rear/motor.fmu` both gave the front's torque.
Found by the directed tests of 0.4.0.

**Cause.** A component was matched by its file's name alone.

**Fix.** Files that would become one model by name must have the same size and CRC, or be mapped. Refusing all different paths
would have refused OMSimulator's numbered copies of one FMU.

**Cost.** Such files are read once for their checksum if they lie in a folder. Missing ones need `--map`.

**Test.** `test_different_fmus_of_one_name_need_a_mapping_but_copies_do_not` in `tests/scenario/ssp/test_ssp.py`.
