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
