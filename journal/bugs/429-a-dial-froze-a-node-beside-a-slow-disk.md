# 429. A dial froze a host or a broker beside a slow disk

**How it showed.** In two records of the promise check, nodes stood for 14 and 35 s just as they dialled, and units were rebuilt. A script that holds up
files in the credentials folder then showed the mechanism; that the records had this cause is inferred. Found by a tester (a model) of the core.

**Cause.** Each dial read the list of written-off brokers again, on the event loop, in case another program had added to it.

**Fix.** Hosts and brokers read it only as they start. They hear of write-offs from the brokers. People's programs, which do share a profile, still read it at each dial.

**Cost.** None. A new write-off or a renewed certificate is still written on the loop, once.

**Test.** `test_a_host_keeps_beating_when_it_dials_beside_a_slow_disk` in `tests/host/links/test_returning_fleet.py`.
