# The baseline

**Commit `6f4c737`** is the baseline that later versions are measured against. It is the first commit that both runs a
batch from submission to saved, bit-exact results and holds `bench/night.py`. It has pipelining, replication and
recovery. Its master can already ask for scouts, but its workers have none to give, so it steps every one-step loop in
lockstep. Time it with `--no-scouts`, which spares it the asking:

    python bench/night.py --steps 1000 --no-scouts

The first measurement came from a working tree of the same minute, on 32 cores that other work was also using:

| 400 runs of 1,000 steps, 12 brokers, 195 hosts | |
| --- | --- |
| The batch, from submission to the last run saved | 97.9 s |
| Its slowest run, alone | 74.3 s |
| CPU: brokers, agents, workers | 496 s, 762 s, 732 s |
| Memory (PSS, median): broker, agent, worker | 77 MB, 34 MB, 2.6 MB |

At that pace a full night takes between 3.7 hours (the lone run's pace) and 4.9.

## Putting both on one footing

We first timed 600 steps of the baseline against 5,000 of the new code. That flatters the new code, as the baseline
spends about 9 s of its 66 on starting. Now each commit runs two lengths, and the difference gives its pace without
start-up: 10.3 and 10.5 steps a second for the baseline, in the two undisturbed turns, and 53 to 67 for `393829d`.
The quoted ratio is the plainer one, of two batches that each last 98 to 155 s. [The record](figures/one-machine.md) has all of them.
The [closing timings of 0.4.0](figures/closing-timings.md#against-the-baseline) use the plainer ratio too.

## A wrong guess

We budgeted 250 µs of CPU for one exchange of one group, end to end, from timings of each library in a warm loop. It
was about 400 µs. Each of the 5,000 processes wakes 14 times a second with cold caches, and almost nothing is batched:
an agent has some 25 groups spread over 12 connections.
