# A simulator of the whole system

## The problem

The log had a simulator, and the master had random faults over a log that was just a list. Nothing ran them
together with hosts that pause, links that half close, scarce seats and failing models. A real fleet meets a
race of 30 ms too seldom, and cannot repeat it.

## The design

It is the broker tests' in-memory cluster, with the log simulator's clock, disks, broker faults and checker. It
adds links that each end closes on its own, hosts that can pause, clients, and an oracle. docs/testing.md lists
the faults and rules.

| Choice | Why |
| --- | --- |
| Integer toys, not FMUs | A seed with a dozen runs costs 0.6 CPU-seconds. The profile is flat: no function has over 3% of the time. |
| Check units' inputs, not only saved rows | The product's digests hide a wrong input from the saved rows. Promise 3 is about the inputs. |
| Shrink limits such as the 65,536-step credit | Runs of 400 steps would never meet them. The price is that the simulator names private constants. |
| Progress every 60 s, not a deadline for all | A deadline would have to allow for the longest queue, and would hide a stuck run in a short one. |

## What each version found

| Version | Seeds | Failed | Causes |
| --- | --- | --- | --- |
| Faults at random times, ample seats | 160 | 0 | |
| The same, more seeds | 1,200 | 4 | 1 and 8 below; one stall that was not traced |
| Ambushes, slower workers, tight seats | 1,000 | 55 | 1, 2, 8, and stuck runs, which the fixes for 3 to 5 ended |
| After those fixes | 3,000 | 6 | 12, and the simulator's own mistakes |
| Sick hosts | 240 | 11 | Stuck runs, which the fix for 9 ended |
| After that fix | 2,500 | 5 | The checker's own |
| Models that choke on lies | 2,500 | 0 | |
| Deletions, stopped workers | 2,000 | 0 | |
| The same, other seeds | over 2,300 | 5 | 15, and a gap in the fix for 14 |
| After those fixes | 2,000 | 0 | |
| a0ffb33, from seed 500,000 | 12,000 | 4 | 16 twice; the checker's own twice |
| dafe077, from seed 600,000 | 9,000 | 2 | 17 |
| 5a1da4e, from seed 700,000 | 9,000 | 1 | 18 |
| 53978bb, from seed 800,000 | 5,000 | 0 | |
| cb357cf, from seed 1,000,000 | 48,000 | 2 | The checker's own, both closed in 1339616 |
| 393829d, from seeds 2,012,000 and 3,000,000 | 41,250 | 1 | The checker's own: see below |
| 8c1959a, from seed 5,000,000 | 100,000 | 0 | |
| df5bf20, from seed 5,100,000 | 6,000 | 0 | |

The first version passing was no good news. Line coverage of 60 seeds showed that no replay had ever diverged, and
only 3 of 853 recoveries had used a snapshot. Runs ended too soon, and faults fell between exchanges.

## The bugs

None saved a wrong row or lost a saved one. They failed or stalled sound runs, and one revived a deleted run's log.
Each has a scripted test.

| | Bug | First seen by |
| --- | --- | --- |
| 1 | A failed restore, reported in a later turn, failed the run as a model that does not repeat itself. | reading, then seeds |
| 2 | A run failed with "no seat" while its only large enough host was away. | reading, then seeds |
| 3 | Two groups went to a host that holds one, so the run and all behind it stayed queued. | reading, then seeds |
| 4 | Two recovering runs each took a seat that the other had lost, and both stalled. | reading |
| 5 | A new master could not check a block that reached past a failure, so the run never ended. | reading |
| 6 | A group that had taken its last step held up a drain. | reading |
| 7 | An exception in one run's tick starved the runs after it. | reading |
| 8 | A directory master with a damaged entry said that an accepted run did not exist. | seeds |
| 9 | A host whose workers all die is the emptiest, so it was chosen for ever. | reading, then seeds |
| 10 | A worker that kept crashing between its model's calls was rebuilt for ever. | reading |
| 11 | A master whose log had just stepped down took index 0 for saved, and could delete snapshots. | reading |
| 12 | A broker dropped from the peer list and added again restarted its serials, and was ignored as late. | seeds |
| 13 | Rewinds were counted for the run, so four loops with one lying scout each failed it. | reading |
| 14 | A worker that stopped between calls was never noticed. | a chaos run |
| 15 | A broker that had not been added accepted an override, which no other broker heard of. | seeds |
| 16 | A leaving broker was forgotten while it alone held the last record of a change of members. After a power cut, that log waited for it for ever. | seeds |
| 17 | A merge passed on no deletions, so brokers with new disks elected another's old copy of a deleted log. | seeds |
| 18 | A scouting loop checked no rows of a group that had taken its last step and lost its copy, so the run never ended. | seeds |

Reading found more than seeds did, and told the simulator where to aim. The six that only seeds found lay between
two parts, each of which was right alone.

For 4, a host could have evicted idle copies of later runs. That would not free a run whose own groups are badly
packed. So a run that is refused for 20 s goes back through admission, which already cannot deadlock. It costs a
replay of all its units.

## Wrong guesses

- That fencing at hosts protects results. With it removed, no row went wrong in 200 seeds: turns and deterministic
  inputs already see to that. The first rule for it watched the answers to `Attach`, and never fired, because a
  deposed master's `Detach` follows at once and the answer is dropped. It now watches what reaches the worker.
- That a checker may learn of saved records from the log's events. A busy broker serves a record before the event
  fires, so the checker also looks whenever the product reads.
- That it may learn of them by reading, as the product does. A copy can be damaged before it is saved, so three patches
  followed, each for a master that could not read its own record. Seed 3004493 at 393829d got past all of them with "ends
  early". The run's end was synced on two of three replicas, and the client's answer was right. But the one broker that knew
  it to be saved had a damaged copy, and no longer led. The fake disk now keeps what was written beside the damage, and the
  checker judges that for any broker, whenever the product asks how far a log is saved. The patches are gone, and this
  has no side effect, so every story is as it was. That seed passes, and each of seven planted bugs fails the very same seeds
  of 200 as before. The seventh is new: it shows an end too soon, to prove that this rule still bites.

## Not done

The stall that was not traced had a run waiting for two brokers after healing. Its seed is lost; it may have been 16.

## What a seed does

A seed draws a cluster, toy models, clients and tiny queue limits. It makes faults for 25 simulated seconds, often while a
chosen message is on its way, and then heals them:

- **Brokers and hosts** crash, pause, lose power, come and go. Messages are lost, late, doubled or cut one way.
- **Disks** lose and tear writes, and are full, slow, empty, old or damaged. In `sim.disaster`, most are lost at once. `sim.operations` also puts in undone stores, and lets all wall clocks jump.
- **Models** err, crash or hang. Scouts lie, and snapshots restore wrongly, at once or only in later steps.

After every event the core's `validate()` must hold. Every unit's inputs and every saved row must be lockstep's, and every
answer must keep the [guarantees](../docs/guarantees.md). In the end, all runs must have ended and left nothing behind.
