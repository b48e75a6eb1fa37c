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

## Looking for races on purpose

We ran the newer tests of real processes with five workers on three cores. Each second, every broker and host had one chance in eight of being stopped for 0.1 to 0.9 s. Later, a fifth of the jobs in hosts' threads also began up to 1.5 s late.

| Test | What it took for granted | Now |
| --- | --- | --- |
| A scout's patience | That a scout takes four steps in 0.18 s. One that is late stops after one. | The step that hangs is the first new one. |
| The timetable's moment | That no takeover comes while the run is on its way to the gate | One broker |
| Models that fail on guesses | That the scouts answer before the real steps have passed the first 50 | A twin that made every inexact guess fail was no cure: 3 of 8 runs still met no such guess. |

The second is a flaw of the gate. Its worker waits inside a step, and so cannot send its rows again to a new master. With the master killed at step 13 of 25, the run stayed there until the gate opened. Tests that need both a gate and three brokers still have this race, for the few seconds until the gate is reached.

## Would the checker notice?

We planted errors in Convoy, and ran the tests that compare it with the checker.

| Planted | Caught |
| --- | --- |
| A sum keeps only its last term | Yes |
| A term's factor is off in its last bit | Not at first, as the test model's state lost that bit. The model now shows its inputs, and it is caught. |
| A sum gets a band | Yes, though first by the reference itself |
| `within` is 3% too wide | Yes |
| `within_change` is 30% too wide | Yes. At 3%, no input left the band of the manual. |

No test had pinned the checker's own widths. `test_checker_bands.py` does so to 0.01%, and caught each of six errors planted in the checker.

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

## The whole suite on crowded cores

Reading tests had not stopped single failures, so we ran all but the simulators with 16 workers on 14 cores, twice in full (27 and 31 minutes) and then in part. Each full run found one or two races, and none came twice.

| Test | Cause | Now |
| --- | --- | --- |
| Published locals | We guessed at a second broker, but the fleet has one. An edit has each host probe each model again, so models open seconds apart, and the test looked at their union. | It waits for every version of every model. Two tests that do have several brokers now ask each. |
| Foreign messages | A timer sends receipts to every host, also to one that is about to be thrown out. | A host may get one. |
| Models that fail on guesses | Whether a guess passed the limit hung on which scout answered first: 1 batch in 24 had a run with no failure. | The model works out its partner's output, and fails far from it: 34 to 78 times a run. A spinning scout is ended by CPU time, so only a sleeping one must be counted. |
| Slow disk; stored images | `discard` deletes later. One test looked too soon, and one used the name again. | Both mended. The host also used a name again, for a kept state after a fetch that found nothing, which could cost a replay. |
| A silent host's platform | Two commands took over the 10 s after which a paused host is lost. | A client that is already connected submits. |
| A recovery from a snapshot | The copies had changed roles before the kill, so the snapshot served the second copy, which no status shows. | It reads the audit log. Making a fresh second copy wait for the recovery, our first guess, still failed 4 of 8. |

`test_shared_port.py` still needs 90 handshakes within the product's 5 s. It failed with a fourteenth of a core, and in none of the crowded runs.

`nice` does nothing between sessions where the kernel groups them (`sched_autogroup_enabled`), and each node of a fleet has its own.

## `make test` on two cores

Run as an ordinary user on two cores, it had done 230 of 9,400 tests after 50 minutes, the longest first. All would have taken about four hours. One of those had failed, and we stopped it without learning which.
So it now leaves files that take 30 s or more to `make test-all`, which CI runs. That keeps 6,100 tests, with few real fleets among them, and passed in 18 minutes. The slow files have still not passed as an ordinary user.
Its first run found that ten tests needed a later Python than Debian 12's.

## Three refusals in a row

Each was for another test, and about four full runs in ten failed. Running CI again proves little at that rate, so we closed the kinds, and went hunting.

| Change | Why |
| --- | --- |
| One worker for two cores, and the simulators end before the other tests begin | A fleet needs about two cores. Scouts run at the lowest priority, as the simulators did, so the two competed. |
| One loop for all waits, which raises | 51 calls ignored a result that could mean "the run has ended". |
| Each wait reports if it used over a third of its limit | It shows a flake before that fails. The first hunt listed eight, among them a host's start at 95%. |
| `make hunt`: crowded cores, random stops, shorter busy loops | One pass over 2,661 tests took 29 minutes on 11 cores. |

That pass failed 23 tests. Thirteen were our own changes to the harness, and four rightly saw a stop. One was a bug of the product ([5001](bugs/5001-a-short-write-cut-a-commands-output.md)), one of the gate ([5003](bugs/5003-a-takeover-before-the-gate.md)), and [the other four](bugs/5005-tests-that-assumed-a-state.md) are mended or listed.

A wrong guess: we first gave each call of `own_addresses` an address of its own. But a host dials only private addresses near those of its file, so it could not move to a recovered cluster.

Three waits stay above a third of 120 s on crowded cores. Two are for 40,000 steps of three processes (54%) and for their two replays, and have 300 s each. The other is the firewall test's first probe, at 37%.
