# The master around an exact core

## The problem

18 of the master's 28 modules formed one import circle. The comparison on which every result rests stood among the tuning of
flow control, and five modules wrote a copy's role. We could not tell a reviewer what to read to believe promises 1 to 3.

## What we chose

`master/exact` has the marks, the rows, the proof, the digests and the run's outcome. It imports nothing of the master but the
log's interface, and a test finds any assignment to a mark outside it. The simulators call its `validate()` after every event.

A group's state had been one `Node`. It is now `Marks`, which the core owns, and a `Slot` for its copies. That split is what broke
the circle: marks had pointed at copies and at scouts only for the convenience of callers.

| Considered | Why not |
| --- | --- |
| A core that returns instructions, as etcd's raft does | A lockstep exchange would allocate a list each time, and the core has only one instruction: "these rows may leave". |
| Read-only views of the marks for scouts | A property call on the hottest path. The test on assignments gives the same assurance for nothing. |
| A state machine for each copy, with its stream in it | A turn ends on a lost connection whatever the role. They are two things, so `Stream` is replaced whole. |

## Wrong guesses

We expected `validate()` to turn up old faults. It found none in the 200 seeds. What the table turned up, by having no empty cell,
was that an audit and a move need different answers to the same difference.

## Did it cost speed?

The release before it, `572dd92`, and the result, `e4240fc`, ran alternately, three times each, on a 32-core AMD EPYC virtual machine
that ran nothing else. Each had its own virtual environment. The load was a shortened night with scouts, on a seed not used before:
`python -m bench night --runs 100 --steps 3000 --seed 914277` (`python bench/night.py` at `572dd92`). Every result equalled the reference.

| Median and range | `572dd92` | `e4240fc` |
| --- | --- | --- |
| The batch | 23.6 s (23.4 to 29.6) | 25.7 s (23.5 to 26.9) |
| Brokers' CPU, where the master runs | 56 s (52 to 70) | 56 s (53 to 64) |
| Host agents' CPU | 72 s (68 to 94) | 80 s (77 to 92) |
| Workers' and scouts' CPU | 274 s (270 to 308) | 289 s (289 to 300) |

The batch's median lies inside the earlier range, but that range is wide because other tenants of the physical machine slowed the first
pair. In the other two pairs the hosts took 7 to 8% more CPU. Other changes lie between those commits, so we timed the rewrite's own
commit against its parent in the same way, four times each:

| Median and range | `4799b91` | `1e0542b` |
| --- | --- | --- |
| The batch | 23.0 s (20.6 to 26.0) | 22.8 s (20.8 to 24.8) |
| Brokers' CPU | 47 s (43 to 60) | 48 s (47 to 50) |
| Host agents' CPU | 61 s (55 to 78) | 61 s (60 to 63) |
| Workers' and scouts' CPU | 270 s (262 to 315) | 274 s (269 to 280) |

So the rewrite changed no speed that these runs can show; a batch's time scatters by a tenth. The hosts' further CPU, if it is real, comes
from another change. Giving each instance [its own files](own-files.md) is our guess, which we have not tested.
