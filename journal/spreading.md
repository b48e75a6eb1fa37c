# Spreading masters

## The problem

A master does nearly all of a run's work on the brokers, so the busiest broker limits the night.

## At submission

Rendezvous hashing alone is uneven. For 400 runs, the median over 30 batches of the most runs that one broker
would lead, over the mean:

| Brokers | 3 | 12 | 32 |
| --- | --- | --- | --- |
| First by hash | 1.07 | 1.29 | 1.68 |

So the master is the broker that leads the fewest runs, which is even to within one, and the hash picks only
the other replicas. The price is that members cannot be computed from the id; the batch's entry records them.

## Afterwards

Handing each run back to its first master would be simplest. But it gives nothing to a broker that was down at
submission, or was added later. Instead each broker compares its count with its peers' heartbeats, and gives
runs away. A broker that is no replica of any is first made one, of the youngest run, which has the least to
copy. The margin (2, plus a tenth of the mean) keeps runs from moving each time one ends. In
`bench/handover.py`, 60 runs are even again 4.8 to 6.2 s after a restart, of which 3 s is deliberate.

Runs are counted, not weighed. A run with scouts costs a broker more than one in lockstep, and a batch
mixes them at random; whether weighing would gain anything has not been measured.

## What failed

- The first test of spreading failed in four seeds of six: the old master won back the log that it had just
  resigned, whenever its timer came before its heir's. The log now makes it wait.
- Counting alone would give a share of every batch to a new broker that the suppliers' firewalls block, and
  those runs would stall. A broker now leads runs only while as many suppliers reach it as reach any other.
