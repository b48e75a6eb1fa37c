# 824: `gethostid` gave a confined model another number

**Fixed before 0.6.0.** Without `/etc/hostid`, glibc makes that number of the address of the machine's name, which was 127.0.1.1 for every instance. Licences are tied to it.
That name now has the host's addresses, on the instance's loopback interface.

**Test.** `test_a_licence_that_is_tied_to_the_machine_finds_its_host_id` in `tests/host/sandbox/test_fixed_ports.py`.
