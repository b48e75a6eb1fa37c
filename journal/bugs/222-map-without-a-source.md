# 222: `--map` for a component with no source took over another

**How it showed.** `--map motor=s/big` also gave that model to a component that used `motor.fmu`. Found by a tester (a
model) of the readers.

**Cause.** The check of 144 skipped components without a `source`.

**Fix.** They are checked too.

**Cost.** The other component needs its own `--map`.

**Test.** `test_mapping_a_component_without_a_source_takes_over_no_other` in `tests/scenario/ssp/test_ssp.py`.
