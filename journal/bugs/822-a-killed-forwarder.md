# 822: a killed forwarder gave wrong rows

**Fixed before 0.6.0.** The model took its server to be down, and went on without. Three wrong rows were saved, and the run failed as "does not repeat itself".

**Fix.** The kernel kills the instance when a pipe from its forwarder ends, and it is rebuilt. That pipe is the forwarder's last file, so that it ends before any connection.

**Test.** `test_an_instance_is_rebuilt_if_its_forwarder_is_killed` in `tests/host/sandbox/test_ports_under_faults.py`.
