# Sites

**The problem.** Placement knew only machines. With nine brokers in three data centres, 19 of the 84 sets of three have their majority in a given one, and one set
lies wholly in it. Losing a site destroyed 4 of 400 finished runs. The directory lay on the first three names, so with the first site down nothing could be read.

## One rule, in one place

`broker/base/topology.py` has a limit for each site: under half of the replicas with three sites or more, and all but one with two. Within it, machines are shared last. Founding, new runs,
repair and the balancer all call its `fill`, and differ only in the order of their candidates. Machines nest in sites, so a greedy choice finds a lawful set whenever there is one.
A test compares that with trying every set, on 1,500 random layouts.

The limit counts the sites in the directory, not those that are up. So repair needs no rule of its own: a lost member stays unless a live broker may lawfully take its place.

| Option | Why not |
| --- | --- |
| After 5 minutes, repair into the two sites that are left | It would bear one more machine's loss meanwhile. But a cut and a fire look alike, all data would be copied twice for each long cut, and on the site's return the cluster would not survive another's loss until that was done. |
| While a site is down, place new runs in the live ones | The same, for the newest results. |
| Always spread as widely as possible | With four sites it would place replicas in one that is down, for no promise. |
| With two sites, keep every majority in one | One loss would then cost nothing, and the other stall everything. It doubles that site's disks, and needs a setting. Not built. |

A site is retired by one entry. Removing its brokers one by one can pass through a refused layout: with 5 replicas, (4, 2, 1) and (4, 1) are lawful, and (4, 1, 1) is not.

## Where the directory begins

Each broker derives the directory's first members from its file. If sites in the file changed them later, two brokers with empty disks could found a second directory.

| Option | |
| --- | --- |
| Ignore sites at the founding, and let the directory move at once | Edits are harmless. But every cluster begins by breaking the rule, and empty disks believe for ever in a directory that lies in one site (see below). |
| **Use the sites, and never let them change in the file** | Chosen. A broker whose store has other first members does not start, and brokers whose files differ refuse each other. Later sites are entries of the directory. |

## Saying what survives

From the layout alone, the answer is false while logs move and while brokers are down. A summary in each heartbeat would be as old as the last audit, up to a minute.
So `broker list` asks each broker to look at its logs: one pass, and one judgement for each different set of members, both sets during a change. Other callers of the list do not pay for it.

## What the tests found

- **A site that came back with empty disks halted the cluster** (1 of the first 200 seeds of `sim.sites`). Its brokers heard each other first, found that most of the directory's
  *founding* members had lost their data, and noted a loss, though the directory had moved. Old disks did the same for runs. We had guessed that loss detection needed no change, as a site is a minority of every log:
  that holds for the present members only. Now a set of members that only forgetful brokers name counts after the 3 s of listening, and not at all if a sound broker has a later copy. Until then the answer is dropped, as if it were lost, so no vote comes sooner.
- **Cut off for longer, such a site founded a second directory.** A founding now waits for every founder. [Bug 760](bugs/760-a-rebuilt-site-founds-a-second-directory.md) has what is left.
- **No log was left to move, while one was moving** (seed 245). Each was counted by one member, which could be a newcomer that did not know of it yet. Now any member's word counts.
- **One reboot during a site's outage would have failed most submissions** (by reading). A rebooted broker has no vote until it has heard both other members, and every new log now has one that is down.
  Runs with such a member are placed on brokers that are caught up.

- **The wait for a later copy forgot a real loss** ([940](bugs/940-a-suspected-loss-was-forgotten.md)), and **a site that was being retired was not judged** ([941](bugs/941-a-leaving-site-was-not-judged.md)). An independent test found both by reading; no seed had.

Other counts were read and left. Doubt ends by one sure broker, and "alone" goes by the directory's members, so neither minds if the lost site had most of the brokers. A hung disk then
passes for dead after 10 s instead of 3, and the retention, which needs most machines, waits.

## Measured

`python -m bench sites SIZES --faults 3`, once each: 40 runs of `demo` with scouts, 20 ms between sites, all on 4 cores, which tests shared during the last two. Seconds from the fault until the median and the last run saved again. Every row equalled the reference.

| Sizes, replicas | Site 1 cut | Site 2 paused | Site 3 killed | Slowest submission |
| --- | --- | --- | --- | --- |
| 3 3 3, 3 | 2.3, 2.8 | 2.1, 2.4 | 1.4, 2.4 | 4.7 |
| 4 2 1, 3 | 1.7, 2.4 | 1.7, 2.8 | 1.4, 1.9 | 4.2 |
| 3 2 2, 5 | 2.4, 2.7 | 2.3, 5.8 | 1.4, 2.2 | 5.5 |

With 150 runs and no scouts, all saved again and a new batch was accepted, but it stayed queued, so the benchmark gave no times. It stays queued with no fault and no sites too, and 0.5.0 can do the same on 3 busy cores. Admission is unchanged: a broker whose steps wait 0.25 s lets no run in. The batch finishes once the load is cancelled. A whole night was not tried.

Nine brokers with 300 short runs that 0.5.0 had stored gained sites in 2.6 s. Their first site was then destroyed, all 300 results were unchanged, and its retirement took 3.2 s.

## What it costs

With 3 replicas, each of three sites stores everything, and a save waits for one round trip between sites, off the steps' path. While a site is out, logs have no replica to spare, and ended ones keep a master.
