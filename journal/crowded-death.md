# The death of a crowded host

## The problem

With 300 instances on each of two saturated one-core hosts, one's death stopped saving for 25 s in the median run, and for 45 s in the worst.
The survivors computed on after 5 s. But a row is saved only once two copies have given it, so every run waited for a new second copy, and the heir had to build a hundred at once.
`python -m bench crowded` shows it.

That was at step 50,000. At step 150,000 the median run had saved nothing when we stopped watching, after 60 s.
The aim is that 99% of runs save again within 10 s, and all within 20.

## The floor

The heir has one core. A silent host is given 4 s. A hundred restores take about 2 s of CPU with cold caches, and the agent about 1 s.
The images are 2.4 s of replay behind in sum, and saving takes 0.5 s. That is 10 s if the heir does nothing else, so this design cannot meet the aim with room to spare.

## What was wrong

Each row adds one change to the one before. They are single runs at steps 20,000 to 50,000 on a machine with much other load, with a probe that read `/proc`. Differences under 2 s mean little.

| Change | Images' age, in s of replay for all | Pause: median | Worst |
| --- | --- | --- | --- |
| None | 13 | 20 to 25 s | 32 to 45 s |
| An image takes 3.2 ms of CPU in place of 7.2, and goes as a delta of 1.3 kB in place of 73 kB | 3.6 to 9 | 19 to 22 s | over 24 s |
| Runners that no run waits for get their lower priority | 2.2 | 14 s | 17 to 19 s |
| Other copies take turns while any is rebuilt | 2.6 | 10.7 s | 13.8 s |
| A second copy hurries only up to the saved step, and not to the working copy's | 2.4 | 9.5 s | 11.7 s |

- **The priority was a plain bug.** A worker lowered its processes' priority before its runner existed. So a hundred live runners kept the priority of a replay, the agent got a few percent of the core, and uploads queued.
  We had suspected the vault's lock, and then the interpreter's lock in the drivers. A count of runnable threads by niceness showed it at once.
- **Priority alone is not enough.** 115 live runners, each with a seventh of the weight, still took a third of the core. Turns keep most of them asleep.
- **An image was read twice,** once for its sum, and most of the rest was parsing the same lines of `/proc/PID/maps`.
- **Whole images filled the uploads' share.** 200 of them took 6 s of a tenth of 200 Mbit/s. Slight deltas all start from one base, so a restore reads two objects, and not a chain of 64.
- **States over 512 KiB went one at a time,** each waiting for its step to be saved. With `--kib 200`, most groups had no image at step 40,000, and the median pause was 28.5 s.
  With the limit at 4 MiB it was 9.1 s, and the worst 12.9 s. Most real models are of that size.

## The result

At step 150,000, with new seeds, old and new in turn, and every saved row checked. Old is `dac55e54`, and new is `30953f3b`, which also has other work on stepping.

| | Saving: median | 99% | Worst | Computing: worst | Steps a second before the death |
| --- | --- | --- | --- | --- | --- |
| Old, seeds 11 and 12 | over 59 s | over 60 s | over 60 s | 5.4 and 5.4 s | 128,000 and 133,000 |
| New, seeds 11, 12 and 13 | 8.9, 8.4, 9.6 s | 11.1, 11.4, 11.8 s | 11.1, 11.5, 11.9 s | 9.4, 9.7, 9.4 s | 142,000, 155,000, 136,000 |
| New, `--large 4`, once | 9.6 s | 23.5 s | 25.5 s | 6.5 s | 124,000 |
| New, `--impure`, once, at step 20,000 | 9.8 s | 12.9 s | 13.4 s | 8.9 s | 97,000 |

The third turn of the old build was not finished. So all runs save within 20 s, but 99% need 12 s and not 10.
[The closing timings](figures/closing-timings-0.7.0.md#a-crowded-hosts-death) were 2 s worse.
Turns have a price: a run may compute nothing for 9 s, and once did for 14 s, where the worst was 5.4 s.

**With states of 50 MB the aim is missed.** We did not trace why. Those packs change in every chunk, so fetching four takes 9 s of the link, and eight first uploads take 170 s of their share.
Packet loss was not measured, as a fleet's relay does not model it.

## What gained nothing, and what is left

| Option | Outcome |
| --- | --- |
| An image after 20 ms of steps, in place of 50 | 11.6 s against 11.9 s at worst, for more images. |
| Longer turns during a recovery, so that a starved copy is not taken for asleep | 14.0 s, and the median run computed nothing for 7.8 s. |
| One bundle of images for each host | Not built. With deltas and its priority the agent keeps up, and a bundle would tie the lives of unrelated runs' objects together. |
| Ending a replay's slice at the first step that can be saved | Not built. It should show 1 s less, but each run would save one step and wait again. |
| Starting the new copies during the 4 s of silence | Not built. It is the one large gain left, up to 2.8 s, and would bring back [standby copies](two-copies.md#options). |
| Leaving slack for the heirs | Not built. Of two hosts, each would have to idle half the time. |

A first impure workload had each pack write a log. Such units get a runner each, a step of their group took 1.7 ms, and the runs never came near the death.

## Where the seconds go

A later look read the CPU of each of the heir's threads, second by second, in runs at steps 30,000 to 50,000 on a busy machine.

| After the death | Seconds |
| --- | --- |
| The host's silence, until the new copies start | 4.5 |
| The agent: 100 starts, fetches and answers | 1.3 |
| Drivers: 100 restores. At once they took 33 ms each, with 12% of the core in waits for the interpreter's lock | 3.3, now 2.0 |
| Runners: nearly all replay, from images that are about 50 ms of steps old | 4 to 5 |

Each of these is one run, so differences under 2 s mean little.

| Change | Pause: median | 99% |
| --- | --- | --- |
| None, twice | 12.8 and 13.0 s | 15.3 and 16.8 s |
| Two restores at a time. **Worse:** the other copies then took half the core | 12.8 s | 28.7 s |
| Three at a time, while their account's other copies take no turns, and a second copy that stands in hurries too | 9.4 s | 13.8 s |
| That, with an image after 20 to 40 ms of steps. Not kept: no gain showed, and the runners' part of the core fell from a half to 43% | 10.0 s | 15.3 s |
| Twice as many at a time whenever one is slow. Not kept: copies with no image made all slow, so all began | 12.1 s | 18.1 s |
| **Three at a time and at least eight a tick, the least replay first; each is fed only until it adds a row** | 9.9 s | 13.5 s |

We had guessed that a second copy which stands in has rows left to give, so that its run's restore could come last. It catches up during the silence, so every run needs its restore.
With large states, the cause was not their fetch, as guessed above: their uploads [starved the small images](bugs/5560-a-large-upload-starves-small-snapshots.md).

`bench crowded --at 40000 --watch 11` with new seeds, on a machine of its own, five fleets at a time, old (`f06dcbe5`) and new (`05d0e437`) in turn, three times. Every saved row was right.

| | Runs | Saving: median | 99% | Worst | Computing: median | Steps a second before |
| --- | --- | --- | --- | --- | --- | --- |
| Old | 9 | 11.3 to 14.0 s | 14.1 to 18.6 s | 14.1 to 22.0 s | 3.5 to 4.7 s | 116,000 to 133,000 |
| New | 9 | 8.1 to 9.1 s | 10.3 to 13.2 s | 10.6 to 13.2 s | 6.5 to 8.0 s | 107,000 to 124,000 |
| Old, `--large 4` | 6 | 11.8 to 18.7 s | 18.8 to 31.2 s | 24.9 to 31.5 s | 3.8 to 5.6 s | 102,000 to 133,000 |
| New, `--large 4` | 6 | 9.3 to 10.8 s | 13.0 to 14.9 s | 13.2 to 15.1 s | 8.5 to 9.5 s | 104,000 to 122,000 |

The new build's pace was lower in two turns of three. In those the machine's cores also waited longer for their host's, and no path before the death has changed, but we did not rule out a cost.
At step 150,000, once each on the busy machine, the new build gave 8.3, 13.2 and 13.2 s, and with `--large 4` 10.3, 17.9 and 21.5 s.

**The aim is still missed.** The silence and the replay alone take 9 s. Younger images would cost every crowded host CPU all night, and a shorter silence would rebuild copies at each flap of a link.

**`bench heir --after 30` has not gained.** Its last runs save after 39 s, once after 77, and the old build's had not after 36 s. Its 70 costly packs have taken only about 100 steps of 2.5 ms.
An image is taken at step 64 at the earliest, and must lie 64 saved steps back, so nearly all replay from step 0. That is 21 s of the one core, and 160 starts are 6 s more. The margin is a check, so it stays.
