# 528. A run waited for one host's seat while another host's was free

**How it showed.** Two hosts of unequal size had `host_seats = 1`. The second run stayed `queued` at the larger. Found by a tester (a model) of the core.

**Cause.** A master looked again every 5 s, but chose by memory and cores, and so chose the same host.

**Fix.** A host's heartbeat counts its instances of models with seats. One that has too few left ranks last, as one without memory does.
Trying each host in turn was not built: a run that needs several seats would give up its place in line before they came free.

**Test.** `test_a_run_gets_the_free_seat_of_a_smaller_host` in `tests/master/test_seats.py`.
