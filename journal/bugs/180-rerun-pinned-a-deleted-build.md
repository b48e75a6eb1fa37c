# 180. A rerun pinned a build that was long deleted

**How it showed.** A rerun that was submitted while its supplier's hosts were down was accepted, and stalled for ever. Found by a tester (a
model) of operating.

**Cause.** The directory kept a model's versions until the model was next replaced, and submissions use those during an outage.

**Fix.** The directory forgets a version that no linked host offers, if a host has withdrawn it or all hosts that hold the model are linked.

**Cost.** One entry in the directory for each withdrawal.

**Test.** `test_a_replaced_version_is_remembered_for_an_outage_only_while_a_host_may_have_it` in `tests/broker/directory/test_catalogue.py`.
