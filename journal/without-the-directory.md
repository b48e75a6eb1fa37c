# Why runs stall without the directory

Two promises became weaker in 0.6.0. All runs stall 10 s after the directory loses its majority, though their own brokers are sound. And a run can wait after one link fails.
Bugs [3140](bugs/3140-one-cut-link-hid-pauses-and-cancellations.md) and [3443](bugs/3443-an-island-stepped-past-a-pause.md) give the causes. This page asks whether safety needs both. It needs the first. The second is put back.

## A lost majority

The directory grants pauses, cancellations and revocations, and no broker may deny one once it is granted. Take five brokers, of which `d` and `e` hold a run, and `a` and `b` the directory's majority.

| What happened | What `d` and `e` see | What they must do |
| --- | --- | --- |
| `a`, `b` and `c` are dead | Silence | Nothing forbids going on. |
| They are cut off, and have just revoked a stolen host | The same silence | Stop sending that host inputs, and saving its rows. |

No rule can tell those apart, so something has to give.

| Option | What it gives up |
| --- | --- |
| Go on | A revoked host works for as long as the cut lasts. In 3443 one did, and four runs saved 11,700 steps after their pause. |
| Grant a change only once every run's brokers have it | No host can be revoked while any run lacks its majority, which is when an operator may most need to. |
| Ask the hosts whether they hear the directory | The revoked one would lie. Others may be cut off along with the brokers. |
| Compute on, and save nothing | The revoked host still gets the customer's signals. |
| Go on while most of *all* brokers are heard and follow no master, and let the directory grant only while it hears most of all | Not built. It would be safe, as the two halves meet. But with `a` and `b` alone alive, no host could be revoked and no batch paused. It moves the trouble to another fault, and gains nothing with three brokers. |
| **Stop after 10 s** | Time, in a fault that takes most of the directory's members. Chosen. |

## One link

A broker that cannot reach the directory's master is in the same doubt, and hands its runs over. In 0.6.0 it then idled until the link was back. So a run waited if the others had no memory for it, or no link to its hosts. **Safety does not need that wait.**

| Option | Verdict |
| --- | --- |
| A third broker passes on the directory's entries, and a fresh proof that they are all | Not built. Liveness and giving up also rest on who has a link, so each would need a second meaning of "hears". |
| Always move the directory to a member that hears both ends | Rejected after a trial. A broker shows a run as `stalled` if it cannot reach that run's master. In the simulator, with a cut between two that both followed the directory, each showed 2 of 6 runs so. An idle broker spares every other that. |
| **Move it only while some run lacks memory or a supplier** | Chosen. It takes two more fields in a heartbeat, and in the usual case nothing changes. |

Bug 3140 had rejected a move because with two cuts no member may reach all. But with one cut, between two brokers or between two of three sites, a third member does.
The master yields only to a member that hears strictly more brokers, so several cuts cannot send the directory to and fro. They leave the old behaviour.
An election could have chosen that member anyway, so the move adds no new state to the log.

In the test, three full brokers lead nine runs, and the link is cut. Before, one run saved nothing more. Now all save again within 15 s, and a pause still reaches every broker.
That was tried in the simulator only, and only for memory. Our first test passed without the change, because a broker may exceed its budget by half for runs that it takes over.

Between only two sites there is no third member. The side without the directory's majority sees the silence of the first section, and must stop.

## Exports

The third weaker promise of 0.6.0 was the flat memory of exports. It was [measured](result-files.md), and the manual makes it again.
