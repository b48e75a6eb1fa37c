# 1200. A waiting run named nobody in a halt

**How it showed.** In the rig's record `campaign-restores`, seed 170052. While the brokers had halted, each run that had no log yet was `stalled` with an empty `waiting_for`. Its note did give the reason.

**Cause.** A halted broker names the members of the run's log, and such a run has none.

**Fix.** It names all brokers instead.

**Test.** `test_a_waiting_run_names_brokers_while_they_have_halted` in `tests/broker/admission/test_admission.py`.
