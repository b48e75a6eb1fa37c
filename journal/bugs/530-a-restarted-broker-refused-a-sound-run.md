# 530. A broker that had restarted refused a sound run while one host was down

**How it showed.** A run needed the seats of two hosts. One was down and the broker restarted, and `submit` said that it could never start. Found by a tester (a model) of the core.

**Cause.** `Hosts.never_fits` knew only the hosts that this process had met.

**Fix.** For a broker's first 10 minutes, an enrolled host that it has not met counts as away.

**Test.** `test_a_host_that_a_new_broker_has_yet_to_meet_may_have_the_seats_that_a_run_needs` in `tests/master/test_seats.py`.
