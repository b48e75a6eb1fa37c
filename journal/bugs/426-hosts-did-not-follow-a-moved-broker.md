# 426. Hosts did not follow a broker that their file names to its new address

**How it showed.** Three brokers got new ports, one at a time. The host went on dialling the old ones, and was then cut off. Found by a tester (a model) of operating.

**Cause.** An address in the file always stood, as the owner's choice. But joining and `deploy` write every broker there.

**Fix.** While the file's address does not answer, the host tries the listed one too, vetted as any learnt one. The two are dialled side by side, so that a firewall which
swallows one delays nothing.

**What failed.** A first fix dropped the file's address once the list had moved away from it. Another tester (a model) then mistyped a lone broker's address, which cut
every host off for good: none could hear the correction.

**Cost.** A host whose file names a tunnel dials the listed address every 2 s while the tunnel is down.

**Test.** `test_a_host_reaches_a_broker_at_its_listed_address_if_that_in_its_file_is_dead` in `tests/host/links/test_brokers.py`.
