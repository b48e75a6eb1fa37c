# 2343: A broker's memory grew with its ended runs

**Fixed** by [shelves](../years.md): at a million ended runs, a reboot of all takes 5 s and 92 MB. What still grows is a refill's memory (4620) and a start's time for each batch (4621). The rest describes the time before.

Found by a review of 7361b0ec's documents and journal, as K19. [The figures](../late-admission.md#measured) are for 100,000 ended logs.

**Cause.** Each ended log keeps its head in memory, and is named in every merge after a reboot. Only deleting or archiving ends that, and neither happens by default.

**Measured.** After a reboot with 200 ended runs, each log's objects took 594 bytes, by `sys.getsizeof`. Its name and encoded head would take 190.

| Not built | Why |
| --- | --- |
| Keeping resting heads encoded | It saves about 40 MB for 100,000 runs, but memory still grows, and merges name as many logs. |
| Reading them from the store when asked | Sweeps, the scrub and merges go through all logs, and would then read the disk on the event loop. |
| Leaving ended logs out of merges | That is how an emptied or restored broker learns what it has lost. |
| Packing a part's ended runs into one log | It would end both. It changes the stored format, and every path that reads, deletes, repairs or restores a run. The archive already does as much. |

**Test.** `test_a_broker_keeps_no_ended_run_in_memory` in `tests/broker/admission/test_admission.py`.
