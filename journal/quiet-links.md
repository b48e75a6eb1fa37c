# Quiet links

## The problem

Each of 32 idle brokers used 0.15 cores, and 100 brokers with 2,000 hosts were reckoned at 1.5 cores each. Three things grew with the cluster:

- Every log heartbeat carried all brokers' lives and claims, and every beat all hosts' names and all addresses.
- Every host spoke to every broker twice a second, and was answered once. Every broker spoke to every other about six times.
- A broker merged its peers' lists of hosts, and aged every host, 20 times a second.

A supplier's firewall also needed one port, or one address, for each broker process.

## What was built

| Change | Rule |
| --- | --- |
| Changes are sent once | A message whose lasting fields equal the last on its link goes as a short one (`wire/link/abridging.py`). A link keeps order, so it needs no version number, and the protocols and their simulators see whole messages. |
| Claims are passed on less often | A count that only grows waits 0.05 s for each broker. Anything about a life that has ended goes at once, as that is what shows a restored disk. |
| Hosts' names go only to who asks | Only a broker that has lately heard no host uses them. |
| Hosts rest | A broker that holds no unfinished run of a supplier asks its hosts every 5 s, and they speak only then, or when they drain. |
| Brokers rest | With over 10, those that share no unfinished log beat once a second. Any message between two ends that. |
| One port | All brokers of a machine listen on it. The one that accepts passes the socket to the one that the TLS hello names (`wire/link/shared_port.py`). |

**Hosts rest by supplier, and not by link.** Resting every link without a copy would save more on a busy broker. But a recovery would then choose among hosts that it had not heard for 5 s,
and a supplier's death would show only after a second wait. As it is, a run's master and its replicas hear all its suppliers' hosts as often as before.

A broker at rest would still claim to hear a supplier that has just died, and be handed its runs. So a beat names the suppliers that its broker misses, and all others then ask those at once.
So does a broker that is in doubt or alone, and one that hears of a seat.

| Option for one port | Verdict |
| --- | --- |
| One broker relays for the others | It pays for all their TLS, and its pause is everyone's. |
| A process in front | One more thing to run, with the same faults. |
| Dial until the right broker answers | About 130 handshakes to reach 32. |
| The name in SNI | There is none for an IP address, and firewalls judge it. It is the fallback, for proxies that inspect TLS. |
| The name in ALPN, and the socket is passed on | Chosen. |

## Figures

`python -m bench idle`: real brokers in three sites, and 1,000 stand-in hosts that dial the first. That one has a core of its own, and is a member of the directory, which costs most.
Each range is three spans of 5 s in one run, on a machine with a load of 140 or more. The old version ran twice, and gave 0.20 to 0.22 on a quiet machine.

| Brokers | Version | The first, cores | The others' median, with no hosts | The first sends | A host's link |
| --- | --- | --- | --- | --- | --- |
| 12 | before | 0.21 to 0.25 | 0.036 to 0.045 | 730 kB/s | 260 B/s |
| 12 | before brokers rested, and with a look at each link four times a second | 0.065 to 0.067 | 0.032 | 19 kB/s | 31 B/s |
| 24 | the same | 0.092 to 0.098 | 0.051 to 0.056 | 25 kB/s | 31 B/s |
| 12 | now | 0.050 to 0.056 | 0.031 | 18 kB/s | 29 B/s |
| 30 | now | 0.069 to 0.077 | 0.037 to 0.041 | 27 kB/s | 31 B/s |

The old figure is too kind, as only one broker had hosts to name in its beats.

**96 brokers were not run.** A straight line through the last two rows gives a member of the directory 0.15 cores (0.11 to 0.18 from the ranges' ends), which is at the target and not surely under it.
Any other broker gets 0.07, and 0.02 more for the hosts. The next step would be for followers to need only the directory's master.

## Cost

- A silent host or broker that no run here needs is noticed up to 6 s or 1 s later. A killed one closes its link, and is noticed at once.
- An idle broker's figures of a host's load are up to 5 s old.
- A paused broker takes its share of the shared port's new connections, whose diallers try again after 5 s. Links that are up do not notice.
- The directory's members beat to every broker at the full rate, until [that was mended](many-brokers.md#idle-brokers).
- A busy broker that has runs of every supplier hears every host as often as before.

## What failed

- Sending changes once was expected to be enough between brokers. It left 0.0016 cores for each peer (0.026 with 3 brokers, 0.078 with 36), nearly all in waking up for a frame. So brokers had to rest too.
- With 1,000 resting links, merely looking at each four times a second was a fifth of the profile. They are now looked at every 2 s.
- 48 brokers on two or three shared cores never finished their handshakes: each timed out, and was begun again. The benchmark cannot be run at 96 here.
