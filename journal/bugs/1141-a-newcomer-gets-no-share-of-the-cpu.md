# 1141. A newcomer gets a place, but no share of the CPU

**Fixed before 0.6.0.** A colleague's run behind a batch that filled three cores took 2 to 4 times as long as alone, and far longer behind 61 long runs with scouts.

**Cause.** Shares decided who got places. The kernel then divided the CPU among processes, whoever they belonged to.

**Fix.** Hosts and brokers [divide their CPU by shares](../fair-shares.md). Units with scouts are left out: [1711](1711-units-with-scouts-are-not-slowed-by-shares.md).

**Test.** `tests/host/admission/test_turns.py` and `tests/broker/test_inbox.py`. `python -m bench fair` times it.
