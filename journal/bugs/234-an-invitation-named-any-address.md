# 234. A host that joined dialled whatever `broker add` had named

**How it showed.** Found by a tester (a model) of the guards. The operator added a "broker" on the supplier's loopback, and then invited a host, which opened 14 connections to it in 15 s.

**Cause.** The invitation had every listed broker, and host.toml got them all. [The file's brokers are not vetted](081-hosts-dial-any-address.md).

**Fix.** A host's invitation leaves out brokers that are down. The host itself writes only those that prove themselves to be of the cluster, and logs their addresses.
Any other is learnt, and vetted.

**Cost.** One more handshake with each broker. A broker that is down at the join, in another private subnet, needs `broker_networks`.

**Limit.** The join must try an address to learn what is there. So an invitation that was made by hand gets a TLS greeting sent to each of its addresses, at the join only.

**Why that stays.** At a first join the invitation is all that the host knows. Clusters on a private network, and fleets on loopback, name local addresses rightly, and the authority that could
sign a list of them is the inviter's own. So no rule tells a sound invitation from the other. Trying public addresses first, and vetting the rest by them, is undone by an invitation with local ones only.
Refusing local addresses unless an option allows them would refuse every fleet's invitation.
`test_a_join_greets_no_local_service_that_an_invitation_names` is expected to fail.

**Test.** `tests/host/commands/test_commands.py`: `test_one_command_joins_and_may_be_repeated`.
