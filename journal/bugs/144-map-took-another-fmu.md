# 144: `--map` for one component took over another

**How it showed.** `--map motor=s/big` for the component `motor` also replaced `booster`, whose different FMU was
`rear/motor.fmu`. Found by a tester (a model) of the clients.

**Cause.** A key may name a component or an FMU, and any component that a key reached was excused from the test for
namesakes.

**Fix.** The components that one key decides must have one file's contents. Files that are not at hand pass if the key
names no component.

**Cost.** Different files under one FMU's name need a `--map` each, as the manual says.

**Test.** `test_one_mapping_does_not_take_over_a_different_fmu` in `tests/scenario/ssp/test_ssp.py`.
