# 2343: A broker's memory grows with its ended runs

**Open.** Found by a review of 7361b0ec's documents and journal, as K19. [The figures](../late-admission.md#measured) are for 100,000 ended logs.

**Cause.** Each ended log keeps its head in memory, and is named in every merge after a reboot. Only deleting or archiving ends that, and neither happens by default.

**A fix would** pack a part's ended runs into one log, which changes the stored format. It was not tried.

**Test.** `test_a_broker_keeps_fewer_logs_in_memory_than_it_has_ended_runs` in `tests/broker/admission/test_admission.py` is expected to fail.
