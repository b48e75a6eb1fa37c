# Tests that do not depend on luck, and the time that CI takes

## The problem

Faults raced the ends of runs ([3521](bugs/3521-test-took-a-second-copys-image.md), [3522](bugs/3522-runs-ended-before-tests-cancelled-them.md)), and seeded tests rested on one seed ([2101](bugs/2101-a-count-of-messages-rested-on-one-seed.md), [3524](bugs/3524-a-planted-bug-took-too-many-seeds.md)). CI took 31 minutes on 32 cores.

## Holding a run

| Option | Why not |
| --- | --- |
| The model under test waits for a file | That makes it open, and trips its hang watch. |
| It sleeps in each step | It is still a race, and slow. One test took 60 s so, and 23 s without the sleep. |
| Cutting a supplier off | The step at which the run stops is a matter of timing, and the cut is a fault of its own. |
| **A gate unit on a host of its own** | Chosen: `tests/support/gate.py`. It costs one more host. |

What we got wrong:

- The first gate held its run at step 1. A worker sends rows only when its slice ends, and with cheap steps it reads the clock once in 16. So the gate slows its last 50 steps.
- We hoped that a gate need feed nothing. But a unit that has sent its last row is not recovered, so such a test shows no recovery.
- Once every group had two copies, the gate needed `seats`. Without them a model with a shared folder has one copy, and its run saves nothing until the end.
- A gate at step 0 keeps even row 0 from being saved.
- A unit whose inputs had all come, short of the run's end, never heard what was saved, and so stored no snapshot (bug 4140). The test that waits for one moves its gate on in stages.

The chaos tests have no gate. Their customers keep submitting, and their checker would take a hold for a stall.

## Random streams

All links shared one stream, so one more message moved every later delay. Each link, disk, model and turn of a story now has its own.
That keeps a seed's faults and workload in place. It cannot keep the outcome, as a change in the protocol still moves who leads when a fault comes.

The switch itself moved every draw once, which showed what rested on luck. Of about 1,000 simulated tests, three failed as they assumed which broker leads. They now choose their brokers by role.
Seeds that tests name for old bugs no longer tell those stories; they count only as further seeds.

We then ran the planted bugs under three other sets of draws:

| Planted bug | By random stories | Now |
| --- | --- | --- |
| Rows end before the end is saved | Not met in about 5 minutes | Scripted |
| The worst copy is kept | Not met in 150 s, three times out of three | Scripted |
| A status ends before it is saved | 3 to 60 s | Scripted |
| A proof of one step too many | 37 s | Scripted |
| Every copy of a request is decided afresh | Once showed first as another violation | Any story may show it |
| The others | 47 s at most | Unchanged |

Each script takes about a second, and caught its bug on each of six seeds or more. It also runs without the bug, and must then pass.
A loop with a delay of one step does not show the long proof: the real units disagree with their scouts first, and the loop is rebuilt.

## Time

We timed the tests in parts, beside other work. They add up to about 15,000 s. The profile is flat: the system simulator's 350 seeds take 1,330 s of CPU, the benchmarks' moments 730 s, and no other file over 620 s. No single test takes much over 120 s.
So the time came from the schedule. Twelve workers used under half of the cores, the heavy tests began only after the rest, and nothing ran while tools were installed.

| Change | Expected gain |
| --- | --- |
| Three workers for every four cores | Half of the tests' time. Two cores still have two workers. |
| One pool for ordinary tests, heavy ones and benchmarks, longest first | One tail in place of two, and a short one. |
| Simulators start while tools are installed, at the lowest priority | About a fifth of the work leaves the pool. |
| Waiting for a run asks through a client | Each `convoy status` cost 0.25 s of CPU, in a loop. |

These gains are estimates, and none was timed alone. All but the tests of simulators, the log and brokers took 707 s with 16 workers.

We left the seeds as they are, since they cost under a minute of 32 cores. We also left compiling FMUs again, fixed sleeps and fleets that several workers start for one file. By our estimate none costs over half a minute of the whole.
