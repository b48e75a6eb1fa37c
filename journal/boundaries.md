# Testing the boundaries

**Problem.** Each part had tests of its own rules, mostly on fakes. Nothing showed that a party with real
credentials, on a real port, is held to them. `tests/trust` plays the wrong party with the product's link library.

## What trying to cross them found

| Hole | How it was found | Fix |
| --- | --- | --- |
| Masters computed with whatever a host reported: NaN, negative or huge figures, steps past the run's end, variables with false sizes. | Reading, then one fleet for each of 26 lies and a control. 16 of the 25 that ended failed. The causes were not kept, and the check then also counted a liar's link that was closed with a traceback. | Bounds in the message types, and checks of interfaces and steps. |
| A customer at its `instances` limit blocked the host's queue for all. | The quota test never got the second customer's run started. | The queue passes over that customer. |
| A group that had all its inputs stored no more snapshots, as it learnt the saved step only with new inputs. | The firewall test waited for a snapshot that never came. | An empty block of inputs brings the step. |
| A new master could attach a group to another supplier's host that had taken a revoked host's name. | Reading. | It compares the suppliers. |

## Where to check a host's figures

Checks in the masters would be spread over many files, and each new use would need another. A bound in the type is
enforced by the decoder, in C, before any handler runs, and NaN fails every bound. The price is that an honest host
with a figure below zero loses its link. Neither way was timed.

## A public certificate

| Option | Verdict |
| --- | --- |
| Choose the certificate by SNI | The TLS transport, aiofastnet, has no server-name callback. |
| Always trust the machine's store | The inner proof is not bound to the TLS session, so any authority in the store could read and take over links, in every cluster. It also forces a name check on brokers' private addresses. |
| Try the cluster's authority, then the store, and have the broker sign the certificate's hash | Chosen. The store adds no one who can sit in the middle. It costs one failed handshake for each process and address. |

## Binary inputs

Refusing a slash, as for strings, would fail on most binary data. Refusing only bytes that begin like an absolute path
would still fail long runs of arbitrary data now and then, and would miss relative paths. So the owner opens Binary
variables by name. A fleet opens all, as its user owns the models.

## Core dumps

A size limit of 0 does not stop a dump that is piped to a crash reporter. Making the process undumpable would, but it
also takes the process's own files in `/proc` from it. An empty `coredump_filter` leaves memory out of any dump, and
children inherit it.

## Strangers

Anyone could hold connections open for 15 s each until a broker had no files left, and each enrolment attempt cost the
directory a round. Both were found by reading.

| Option | Verdict |
| --- | --- |
| A limit for each address | A supplier's hosts share a proxy's address, and behind a load balancer everyone shares one. |
| One limit, and refuse newcomers | One address could then keep everybody out. |
| One limit, and the address with most loses its oldest | Chosen. Behind a load balancer a newcomer still has the time that 4,096 more connections take. |

The TLS library shows a connection only after its handshake, so `wire/lobby.py` accepts the sockets itself. Tokens are
too long to guess, so the limit on failed enrolments only protects the directory.

## Searching for markers

A search that finds nothing proves little, so the same search must find a published string in the brokers' traffic and
saved rows, the state's marker in the vault, and the other markers on the hosts. It opens every Zstandard frame, and
unshuffles saved rows. It cannot see a leak in another encoding.

## Names that a host dials

A name is judged by all that it resolves to, at each dial. One that only the proxy can resolve must be listed, or be in the domain of a broker
in the file. The log, `status` and `check` name a broker that is not dialled.

Joining writes into the file the brokers that answer. The host follows later changes by itself, and keeps that list beside its credentials.
