# 3610: `convoy host usage` divides a group's CPU equally (fixed)

**Fixed in 0.7.0** by [timing a sample of each unit's calls](../open-models.md#each-units-cpu-3610). The rest describes 0.6.0.

**Who found it.** A tester (a model) [of that command](../checking-reach.md). A review of 7361b0ec listed it as a part of K15.

**How it shows.** A busy model and an idle one of the same supplier share a loop. Each is billed half of their CPU. A customer's total is right.

**Cause.** The audit log has the CPU of each copy of a group, and not of each unit.

**Why it is open.** No fix was tried. It would take a time for each unit's steps, in workers, runners and scouts, and a new field in the audit log.

**Test.** `test_usage_gives_a_busy_model_more_cpu_than_an_idle_one_in_its_group` in `tests/host/test_open_bugs_fleet.py` is expected to fail.
