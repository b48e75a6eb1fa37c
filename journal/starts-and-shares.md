# Starts and shares on a host

## The problem

A place was sized for a run that steps: 0.002 cores, and its models' cost at 100 steps a second. A run of 100 steps is little but its start, so a one-core host granted 500 at once.
On three cores, 2,000 such runs on four hosts made 2,915 processes. A run took 26 s, and 449 showed `stalled` with no fault. The forecast was 1.2 s, and the batch took 112.
Hosts also served one queue by priority and time, so a second company waited for all of the first one's batch.

## Starts

| Option | Why, or why not |
| --- | --- |
| A dearer place, 0.01 cores for its exchanges | The night has 80 groups on some cores, and would begin to queue. A long run that waits for another's end doubles the batch's time. Not run. |
| Size places by what copies are measured to use | The same, as scouts use whatever is there. Not run. |
| At most 8 grants a core that have not begun to step | Runs that wait for a busy supplier would hold all the grants of the others. So a grant counts for only 1 s, and a start for 5 s, which also lets slow licences pass. **Chosen.** |
| Queue the `Start` messages instead | The run's other groups would already have their processes, and status would say `running`. |
| Take no run while CPU is short | That is the night's usual state. So it holds only within 2 s of a copy's end, when waiting costs little, and above 8 copies a core. **Chosen,** as the second rule. |

A start takes longer as the host fills, so the first rule follows the load without measuring it. Second copies count as starts, and are never held.

1,000 runs of the `exact` example's loop and 100 steps, on four one-core hosts and three brokers that shared three cores. Three turns each, in rotation, at `c645b92a`; rows were not checked.

| | The batch, s | Most processes | The slowest run, s | Agents' CPU, s |
| --- | --- | --- | --- | --- |
| Neither rule | 63, 51, 46 | 3,285; 3,110; 3,194 | 48, 32, 33 | 29, 23, 22 |
| The first | 50, 49, 51 | 250, 239, 288 | 3.9, 2.9, 3.5 | 35, 34, 36 |
| Both | 48, 56, 50 | 224, 246, 246 | 2.7, 3.3, 2.9 | 35, 40, 37 |

No run stalled in any of these. With 2,000 runs, just before late admission, both rules gave 249 processes and no stall.

`python -m bench campaign --runs 100 --steps 300 --colleague 25 --seed 77`, once each, on the same cores of a busy machine. Alone, the colleague's run ended after 1.6 to 1.8 s.

| | The batch, s | Most processes | The median run, s | A colleague's run starts; ends, s |
| --- | --- | --- | --- | --- |
| Neither rule | 45 | 1,107 | 27 | 1.0; 6.8 |
| The first | 48 | 961 | 19 | 0.5; 3.6 |
| Both | 43 | 596 | 11 | 0.6; 6.3 |

**Wrong guesses.** The batch was expected to get faster, and did not: the cores were full either way. The agents use half as much CPU again, probably as they review their queue after each start. The first version read
the whole queue twice in each review, and took 147 s for the 2,000 runs.

An agent and its workers spent about 50 ms on each group of such a run: the three cores' time, less the brokers'. Forecasts count that. They do not count the brokers' own 45 ms a run.

## Enough copies

The second rule came too late. Until the first copy ended, a host let in all that its places allowed, which was 340 `campaign` runs on two cores. They crawled, ended together, and [the next wave](bugs/1480-a-campaign-starts-in-waves.md) came.

A host now keeps a number of copies that is **enough**. At a tick that is short of CPU it is 95% of those that it has, and at least 8 a core. At any other it grows by 10%, or by 2% within 10 s of a shortage.
It binds only where waiting cannot make the batch much longer:

| The host has a **backlog** | Why waiting is safe |
| --- | --- |
| Its queue has a run of a batch of over 1,000 | The host sees only the first few of many. |
| Its places could not hold all that are queued | Some must wait anyway. |
| Runs of up to 5,000 steps are queued, over three times enough | The last of them still start together. |

It also binds under the second rule. A night's 400 long runs meet none of these, and all start at once.
It holds nobody who is [below its share of the CPU](bugs/2200-a-large-batch-kept-out-a-customer-below-its-share.md), and no run of [a higher priority](bugs/2201-a-run-with-priority-waited-for-long-runs.md).

The directory's queue had 32 admitted runs for each broker. With 63 brokers that is half a minute of a campaign, which every host reads at each review, but for tiny runs it capped the pace.
It is now two seconds of starts, from 8 to 96 a broker. That was not measured by itself. Tiny runs on four cores made 43 and 43 a second with the hosts' new rule, and 50 and 42 with the old.

## Shares

Hosts that each sorted by their own view of fairness could deadlock, each granting to another run. So the order stays the same everywhere, and shares only add grants: a company or person below its part of the cores
gets a place even if the host is full. That can commit twice the host's cores for a time, and one run more for each person. Memory cannot be overcommitted, so those above their part go last in the queue.
That depends only on copies that have started, so once those have ended all hosts agree again.

On a fleet with room for four runs, a company with a share of 3 came behind 200 runs of priority 1000. It started its first after 0.8 s, and then 94 to the other's 49.

Later a night of 400 on 256 cores started only 7 runs a second on idle hosts, as a start counted through all the round trips of its initial exchange. It then ended with its first inputs, and now [once its models are loaded](tiny-runs.md).

## Left open

[Fair shares](fair-shares.md) has since closed the first two.

- **A newcomer starts at once, but gets no more CPU than any other run.** Above it took 2 to 4 times as long as alone, against a target of 1.5. Behind 61 long runs with scouts it started after 3.5 s, and had not
  computed 100 steps twice after 20 s. Niceness can be raised and not lowered again, so this needs a cgroup for each account, or hosts that hold back the others' scouts.
- Seats still go by priority and time, across companies.
- A place's own size is still the estimate of before.
