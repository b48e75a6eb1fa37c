# Steps without Python: circuits and mailboxes

## The problem, and how we knew

Real exported models have adaptive solvers, so scouts cannot prove their steps, and an exact night is a billion plain exchanges.
At 0.6.0 a step of an `exported` vehicle cost 7.5 ms of CPU, computed once: 1.8 in brokers, 1.45 in agents, 2.75 in drivers and 1.5 in runners.
Its models need 0.2 ms warm and 0.4 ms cold. Every exchange woke three Python processes.

A prototype with no log, faults, guard or second copies took 0.75 ms, with its own binary frames, a switchboard in C and futex mailboxes.
Its floor, with a process for each unit, was 0.66 ms. The aim was 1.5 ms with every step computed twice.

## What was built

**A master lends a loop to C, and takes it back.** While all of a loop's groups are level, `native/circuit.c` takes their rows and makes the inputs that follow.
At a review, or at any message that is not routine, Python recalls the loop. Each group's steps then enter the exact core as one block, as if that had just arrived.
This needs one new property: digests add up, so the sum of the hosts' digests of single steps is the digest of the block.
The circuit therefore proves nothing. `master/exact` still checks every input, counts every vote and releases every row.

**A worker lends its runner to the agent.** The progress file, which both already shared, got a mailbox. To the worker, `attend` is one long `advance`, during which it sleeps or
answers the guard. The runner leaves, and keeps the row back, after any step that warned, failed, could not print or made the guard speak. So purity, host libraries and warnings are still judged by the code that always did.

**Frames fill for as long as their loops can spare** (`master/slack.py`, `broker/departures.py`), and an agent answers a frame's quick models together.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| The frames' format | Binary records, as in the prototype | Half the bytes, but a second parser for other companies' bytes, and every simulator and fault test would have had to learn it. |
| | **The messages that we have** | Chosen. A parcel already carries whatever is ready. msgspec and our own C together are about 5% of all CPU, and TLS 2%. C sees only typed fields. |
| Who owns a loop's marks? | C changes Python's objects at each step | No recall is needed. But promises 1 to 3 would then rest on C, and votes would be counted twice over. Not built. |
| | C owns them for good, and the Python path goes | The plan. Replays, rewinds, turns, warnings and scouts all live in that path, so it would have moved to C, with `master/exact` left as an oracle that production never runs. Not built. |
| | **Lend and recall** | Chosen. The unusual has one implementation, in Python. What exists twice is the rule for the next inputs, in 15 lines of C. It costs a recall every 1.5 s. |
| From agent to runner | Through the driver's thread, in C | It would serve open models too, but keeps two more wake-ups a step: about 1 ms a vehicle, by the prototype's figures. Not built. |
| | The runner's socket, lent to the agent | The prototype measured 44 µs for a wake-up by socket, and 21 by futex. Not built. |
| | **A mailbox, with one pipe as everybody's bell** | Chosen. A ring names its mailbox, so the agent scans nothing, and it costs no descriptor in the agent. |
| When does a frame leave? | At once | 81% of the latency limit. See below. |
| | After a fixed share of the round trip | Safe for any loop, but two records a frame. Kept as the floor: 3%. |
| | By the loop's measured pace | It feeds on itself. In a ring of 20 and 80 ms it settles 20% too slow, on paper. |
| | **By the slack in the plan** | Chosen. We find how far the short round trips could be raised at no cost, and spend half of that. For `exported` that is 70 ms, so 11 of 14 suppliers have time to spare. |

## Figures

All by `python -m bench lockstep`, with 3 brokers, a host for each supplier, every step computed twice, and sampled runs equal to the reference.
Each is one run on cores that shared their caches with other work; the models' floor, which should not move, moved between 290 and 440 µs. So only large differences mean anything.

| 150 runs at 20 to 80 ms, on 7 cores | Of the latency limit | µs a step | Brokers | Agents | Runners | Drivers |
| --- | --- | --- | --- | --- | --- | --- |
| Circuits and mailboxes | 81% | 2,881 | 975 | 831 | 1,012 | 63 |
| With metered frames, and reviews every 1.5 s | 89% | 2,635 | 816 | 774 | 980 | 65 |
| With slack cached, and flowing copies tended every 1.5 s | 93% | 2,561 | 657 | 775 | 1,061 | 67 |

| At 2 ms | Steps a second, for each run | µs a step | Brokers | Agents |
| --- | --- | --- | --- | --- |
| 20 runs on 13 cores | 194 | 2,528 | 520 | 1,040 |
| With quick models answered in one frame | 215 | 2,199 | 424 | 858 |

The floor fell from 362 to 290 µs between those two, so the last gain may be noise.
Sharing libraries' pages between runners is [a page of its own](cold-runners.md).

With 100 runs on two hosts a supplier, at 95% of their limit on 7 cores, we killed a broker and then a host (`--kill broker-2 voltcell-1`, once).
Every run had saved 50 steps beyond its last known one after 5.9 s in the median and 7.6 s at worst; and after 8.6 and 12.0 s. Those 50 steps take 4 s by themselves.

### Against 0.6.0

On a quiet machine of 32 virtual AMD EPYC cores, 43f5ffa3 and 7fe7ea31 in turn, with `--seed 31 --hosts 1`. The later commit has all of that day's changes, and not only this page's.
Four runs of each turn were checked. `--convoy` cannot ask 0.6.0 for the models' floor, so we left that call out for its turns.

| Each turn | Commit | Steps a second | Slowest run's | µs a step | Agents | Brokers | Runners | Drivers | Seconds to 20 steps |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 200 runs, 8 cores, 3 brokers | 0.6.0 | 739, 707, 767 | 3.4, 3.3, 3.7 | 10,314, 10,743, 9,914 | 1,799 | 2,507 | 1,672 | 4,337 | 45, 53, 49 |
| | New | 2,068, 1,995, 2,041 | 9.6, 9.4, 9.5 | 3,237, 3,465, 3,288 | 1,176 | 756 | 1,231 | 130 | 66, 73, 69 |
| 50 runs at 2 ms, 32 cores, 6 brokers | 0.6.0 | 1,678, 1,730, 1,420 | 30, 32, 25 | 14,759, 14,409, 16,183 | 2,895 | 3,342 | 2,353 | 6,169 | 10, 10, 11 |
| | New | 4,917, 5,289, 4,776 | 83, 95, 88 | 3,881, 3,818, 3,936 | 1,276 | 864 | 1,511 | 226 | 18, 16, 14 |
| A ring at 0 ms | 0.6.0 | 413, 488, 444 | | 13,210, 12,232, 13,069 | 5,095 | 2,411 | 1,486 | 4,060 | |
| | New | 1,712, 1,629, 1,606 | | 738, 768, 765 | 444 | 226 | 64 | 17 | |

Each role has its median. The models' floor was 449 to 565 µs in the vehicles' turns, but 1,073 in one.

400 runs on 16 cores ran twice, and neither met the aim of 90%. With 6 brokers, at 316ee6fb and seed 21, they made 82% of the limit on 13.1 cores, at 2,988 µs.
With 3 brokers, at 695d32bd, they made 54% on only 10.6 cores, at 3,692 µs. Each of those brokers then used 0.8 of a core, so we suspect them, but have not shown it.
A third try, with two hosts a supplier, gave no figure within our four minutes. We have not traced why batches start more slowly.

Small batches did not suffer (f9cc14e2, `bench release --seed 31`): `chain` took 4.8 to 5.0 s against 5.3, a small `night` 7.5 to 7.6 against 8.8 to 9.0, and a small `campaign` 8.2 to 9.7 against 9.5 to 10.2.

## Where the time goes

400 runs at 20 to 80 ms on 16 cores, with 3 brokers, one host a supplier and seed 41. The machine has 32 virtual AMD EPYC cores and runs nothing else, but in the last two columns its other 16 ran small fleets.
Each column is one window of 20 to 24 s, which stands for the night. The table is `python -m bench lockstep`'s, and the profile is [where_time_goes.py](experiments/where_time_goes.py)'s.

**The limit** is 3.75 hours. We let every group answer one round trip after its inputs are known, and a step then takes 75 ms.
The models' CPU would allow less: 0.68 ms for both computations of a step, by their probes, is 0.85 hours on 16 cores.

| | Before (20746c9b) | With gathering in C, and reviews between frames (81470998) | Also with shifts, and fewer snapshots (5c6d3d87) |
| --- | --- | --- | --- |
| The night, by its slowest run | 6.95 hours | 5.6 | 5.0 |
| Of the limit's pace: mean; nine runs in ten; the last | 58%; 55%; 54% | 73%; 69%; 68% | 80%; 76%; 76% |
| Until all had saved 20 steps | 124 s | 94 | 89 |
| Cores: programs; kernel; disk; idle | 45%; 23%; 0%; 32% | 50%; 27%; 0%; 23% | 50%; 27%; 0%; 23% |
| µs a step | 3,336 | 2,953 | 2,733 |
| Runners; agents; brokers; drivers | 1,335; 1,105; 734; 163 | 1,307; 911; 544; 191 | 1,280; 863; 472; 118 |
| A runner's wait for a core, each step | 0.5 ms | 0.9 | 0.6 |
| The busiest broker; agent, in cores | 0.76; 1.22 | 0.71; 0.98 | 0.68; 1.16 |
| Frames a second, to hosts; from them | | 3,052; 4,967 | 2,335; 3,626 |

The windows began 5, 25 and 30 s after the last run had, so the first had more of the start in it. A first try at the last column ran out of its 7 minutes with no output, while the machine's cores waited 540 s for their host's.
In the last column, the 11.6 busy cores were:

| Role | Cores | Computing | Sending and waking | Chores |
| --- | --- | --- | --- | --- |
| Runners | 5.3 | Models and their libraries, 59%; our loop, 9% | The kernel, 32%, half of it the switch | |
| Agents' loops | 2.5 | | Filling mailboxes and waking runners, 46%, or 17 µs each; frames, 20% | Tending copies, 11%; usage notes, 5% |
| Agents' threads | 1.0 | | | Sealing snapshots, by a smaller fleet's stacks |
| Brokers | 2.0 | Circuits, 19% | Frames, 28% | Reviews, 35%, or about 4.6 ms each; SQLite, 2% |
| Drivers | 0.5 | | | Snapshots, and emptying full mailboxes |

**There is no tail.** The last run is within 4 points of the mean, as all runs use the same 14 agents, and so every run is late for the same reason.
**The machines wait for each other.** A quarter of the cores is idle, while a step takes 94 ms. It passes a broker's one thread twice and an agent's too, and waits for the latest of several neighbours.
So whatever holds up a single thread for some milliseconds counts, even if it is rare. We have not split those 19 ms further.

## Fewer frames, and shorter pauses

We believed that the interpreter ran under the TLS layer. That layer is native, as are picows and uvloop. But an agent that shares its cores with runners finds all of that code cold.
And it paid too often: it woke for most rings, and answered each frame with up to 2.7. So we left the libraries alone, and went for the number of frames and wake-ups.

| Change | Why | Its own gain |
| --- | --- | --- |
| **Only the last quick runner rings** (`host/native/outbox.c`). The others are muted, and the agent looks into their mailboxes then, or after 3 ms. | A shared countdown would need memory that all customers' runners can write. | At 2 ms, 1.1 to 1.4 answers a frame, where there were 1.45. At 20 to 80 ms 1.6, where a smaller fleet had 2.7. |
| **Waves** (`broker/departures.py`). A batch's near runs on one broker get their next inputs together, once the last are answered. | Equal round trips leave no slack to meter by. On 256 cores a frame had 2 or 3 steps, and the packets choked the network. | 14 runs at 2 ms on 8 cores, twice each: 2,112 and 2,190 µs a step against 2,662 and 2,437, at 134 and 135 steps a second against 132 and 141. |
| **Reviews go between frames,** and a pure run that has been calm for 30 s has one only every 3 s. Second copies' blocks wait 0.1 s for a frame to ride in. | A tick reviewed a whole shift at once. | With the first change, the table's second column. |
| **An agent tends a third of its copies at each tick,** notes their usage in slices, and waits 0.5 ms for a thread's lock on the interpreter, not 5. | Each pause holds up every run. | With the next, the third column. |
| **Fewer snapshots** on a crowded host: a third as many, on paper. A replay is priced without the cost of waking, and must take 0.07 to 0.14 s, not 0.05, unless the owner's target asks for less. | One costs about 15 ms, and cold steps overstated a replay nearly three times. | Not measured alone. On paper it adds a second to the recovery of 300 copies on 8 cores. |

A wave is a barrier, which the prototype had rejected. It differs in that only a batch's light runs join, which must all end before the batch does, and in that it leaves stragglers behind.
In the simulator, a run that answers 100 ms late costs eight others 9% of their pace.

### Before and after

232cc7e7 and 3710e0f1 in turn, with `--seed 57 --hosts 1` and 3 brokers. The later commit has that day's other changes too. The far fleet ran beside the other two, on cores of its own, and two runs of each turn were checked.
**The third new turn gave no figures:** it met our limit of 230 s, where the others took 162 to 207. We do not know in which phase, so we cannot rule out a hang. [Three more turns](#three-more-turns) all ended.

| Each turn | Commit | Steps a second | Slowest run's | µs a step | Agents | Brokers | Runners |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 200 runs, 8 cores | Before | 2,180, 2,286, 2,246 | 10.3, 10.9, 10.5 | 3,118, 2,895, 2,975 | 1,098, 1,012, 1,072 | 710, 639, 653 | 1,173, 1,127, 1,131 |
| | After | 2,447, 2,316 | 11.2, 10.5 | 2,302, 2,734 | 688, 832 | 468, 566 | 1,045, 1,219 |
| 32 runs at 2 ms, 16 cores | Before | 3,374, 2,873, 2,890 | 99, 86, 84 | 3,584, 4,167, 4,163 | 1,329, 1,568, 1,574 | 701, 821, 810 | 1,348, 1,525, 1,543 |
| | After | 4,057, 3,416 | 118, 96 | 2,522, 3,073 | 761, 987 | 383, 533 | 1,229, 1,393 |
| A ring at 0 ms | Before | 1,567, 1,509, 1,275 | | 729, 753, 897 | | | |
| | After | 1,690, 1,582 | | 677, 726 | | | |

The 200 runs made 92 and 87% of their limit in the mean, against 82 to 86%. With 18 runs at 2 ms on a crowded machine, all saved again 3.7 s after a broker was killed, and 7.6 s after a host was (once).

### Three more turns

To look for that hang, we ran 232cc7e7 and d2a991e8 in turn, on 8 of a quiet machine's 32 virtual AMD EPYC cores:
`taskset -c 0-7 python -m bench lockstep --runs 200 --hosts 1 --seed 8461 --window-s 20 --checked 4`. A turn still going after 330 s would have printed the states of its runs.
**None hung,** and the four checked runs of each turn equalled the reference. That does not explain the lost turn: the seed is another, and no second fleet ran beside this one.

| Each turn | Before | After |
| --- | --- | --- |
| Seconds in all | 167, 150, 159 | 145, 141, 144 |
| Seconds to 20 steps | 71, 67, 76 | 61, 60, 63 |
| Steps a second | 2,160, 2,231, 2,006 | 2,270, 2,314, 2,319 |
| The median run's | 10.6, 11.4, 10.1 | 11.5, 12.0, 11.9 |
| The slowest run's | 10.0, 10.4, 9.1 | **9.6, 9.8, 9.7** |
| Of the latency limit, in the mean | 81, 84, 75% | 85, 87, 87% |
| Of the latency limit, at least | 75, 78, 69% | **72, 73, 73%** |
| µs a step | 3,180, 3,014, 3,399 | 2,799, 2,576, 2,630 |
| Agents | 1,143, 1,092, 1,244 | 866, 778, 811 |
| Brokers | 735, 684, 781 | 610, 544, 559 |
| Runners | 1,176, 1,127, 1,244 | 1,204, 1,151, 1,156 |

By the medians, a step costs 17% less CPU, and the fleet makes 7% more steps. **The slowest run gained nothing,** and was slower in two pairs of three, so the night would end no sooner.
It is now 12 to 14 points behind the mean, where it was 6. That was [an error of the measure](many-links.md#the-slowest-run-did-not-lag).

## What failed, and wrong guesses

- **Waves first fell apart.** Their 3 ms of patience counted from the first answer, which could be a straggler's from the wave before. That made a timetable with nearly three waves a step:
  4.7 frames for each run's step against 3.6 with no waves, and 107 steps a second against 140 ([the patch](experiments/waves-by-first-answer.patch)). Patience now begins once half have answered, and a wave of 8 runs is 12.7 frames.
- **The kernel's scheduling classes gained nothing** that we could tell from noise ([the patch](experiments/runner-scheduling.patch)). Beside 134 and 135 steps a second, `SCHED_BATCH` for all runners made 135 and 152,
  long slices for second copies 129 and 134, and `SCHED_IDLE` for them 141 and 158. The two best came last, when the large fleet beside them was probably ending.
- **Five fleets of 133 runs did not fit one machine,** which could start no more threads. A vehicle takes 32 runners and as many threads, so we suspect the kernel's limit on process ids.
- **We expected 1.7 ms, and got 2.5 to 3.7.** We had priced a frame at 40 µs. An agent that wakes 200 times a second finds its caches emptied by the runners, and a frame then costs it about 350 µs:
  46% in the interpreter, most of it under the event loop's TLS layer, 23% in the kernel and 7% in OpenSSL. The native calls for ten steps are less than the frame that carries them.
- **Working out slack cost more than it saved.** It was redone whenever a round trip changed by a tenth, and under load they all do. With 400 runs it took 36% of a saturated broker.
  It is now cached by shape, and redone at growing intervals.
- **We feared the trap on `cpuid`,** at 35 µs a call. It costs 3.
- **A recall at every message would have gained nothing.** Second copies' answers and hosts' outlooks come 8 times a second for a run that takes 13 steps. So they wait for the next recall.
  Our first rule let any copy outside the circuit wait, which would have held a run's other loop to one step a recall.
- **A circuit made pure models impure.** A new run's copy has never said that it is pure, and the merged block repeated that silence as a denial. The tests of twins found it.
- **A recall flushed every outbox,** to keep messages in order, and so would have undone the metering. Only a message to the same host does that now.

## What is left

| Gap | Cause | Next |
| --- | --- | --- |
| Waking | On a virtual machine it costs the agent 17 µs and the runner 13, which is 0.5 ms a vehicle. With cold models, runners and their waking alone take the 1.5 ms that we aimed for. | Only several instances in a process would change that. |
| Snapshots | A core of the agents'. One that goes whole is compressed twice: once to store it, and once to learn its size. | Count it as it is stored. |
| Reviews | A third of a broker, in pauses of 4.6 ms. | More brokers; or a review that looks only at what has changed. |
| Runners | Models are 72% of their time, and twice as slow cold as warm. | Several instances in a process gave the prototype 1.9 times the throughput. |
| Open and Windows models, and groups whose units need a process each | They use the circuit, but not the mailbox. Their checks after each step are in Python. | |
| A host on which accounts take turns | Steps use the mailbox, but pass through the agent's Python. | |
| Scouts' guesses | They stay messages that Python handles, and a run with scouts out lends no loop. | |
