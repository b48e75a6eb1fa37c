# 234. A host that joined dialled whatever `broker add` had named

**How it showed.** Found by a tester (a model) of the guards. The operator added a "broker" on the supplier's loopback, and then invited a host, which opened 14 connections to it in 15 s.

**Cause.** The invitation had every listed broker, and host.toml got them all. [The file's brokers are not vetted](081-hosts-dial-any-address.md).

**Fix.** A host's invitation leaves out brokers that are down. The host itself writes only those that prove themselves to be of the cluster, and logs their addresses.
Any other is learnt, and vetted.

**Cost.** One more handshake with each broker. A broker that is down at the join, in another private subnet, needs `broker_networks`.

**What was left in 0.5.0.** A forged invitation still got a TLS greeting sent to each of its addresses. No rule tells a private cluster's sound invitation from such a one.

**Second fix.** So the owner is asked. A join vets each address as a running host does, and dials a private or local one only if `--broker-network` covers it. The refusal gives the option to add.
That costs one option on private networks and fleets. Trying public addresses first, and vetting the rest by them, is undone by an invitation with local ones only.

**Tests.** `test_one_command_joins_and_may_be_repeated` and `test_a_join_greets_no_local_service_that_an_invitation_names` in `tests/host/commands/test_commands.py`.
