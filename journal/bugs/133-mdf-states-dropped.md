# 133: an MDF channel of states lost its `Fault` samples

**How it showed.** The states 1, 2, 3, 3, 2, 4 reached the model as 1, 2, 2, 2, 2, 4, where 3 was `Fault` and 4 had no
name. `Default` and `Run/Acc` were dropped too. The fix of [39](039-mdf-named-codes.md) caused it. Found by a tester (a
model) of the clients.

**Cause.** A channel counted as one of states only if every recorded code had a name, and the words for a gap were
searched for inside other words.

**Fix.** The conversion decides, not the samples: a channel with no unit and no scale has states if it names anything
but faults and gaps. It loses only codes whose whole name means no value. The rest are kept or refused.

**Cost.** `Invalid key` in a channel of states is refused, and so is `Error` in a channel with no unit, no scale and no
other name.

**Test.** `test_a_code_for_no_value_is_left_out_and_a_state_is_kept` and
`test_a_code_that_may_be_a_state_or_a_gap_is_refused` in `tests/scenario/read/tables/test_workbooks.py`.
