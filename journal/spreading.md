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
copy. The margin is 2, plus a tenth of the mean. In
`bench/handover.py`, 60 runs are even again 4.8 to 6.2 s after a restart, of which 3 s is deliberate.

Runs are counted, not weighed. A run with scouts costs a broker more than one in lockstep, and a batch
mixes them at random; whether weighing would gain anything has not been measured.

## Not while runs end

We thought that the margin would keep runs from moving each time one ends. It did not: a night's runs end unevenly, and it made
about 300 hand-overs near its end, each delaying its run by about 3 s, when no broker was short of anything.

| Option | |
| --- | --- |
| A wider margin | Only puts it off, and leaves a returning broker short of its share. Not built. |
| Spread only after a broker has come or gone | Never relieves a broker whose runs turn out costly. Not built. |
| **That, and also when a broker's steps wait over 12 ms and the taker's under half as long** | Chosen, in `2f9817a`. |

Scripted tests hold it to that. A whole night's hand-overs have not been counted again.

## A master that a host has not dialled yet

Hosts dial brokers, so a broker that has just come back hears them one by one. As a master it took the late ones for dead after
4 s, and rebuilt their units. That breaks "only lost units are rebuilt". A host normally dials within a second, so it took
`convoy fleet chaos` on a badly overloaded machine to show it.

| Step | What it left |
| --- | --- |
| Hand runs only to a broker with as many hosts as any (`9c3d78b`). Before, 90% would do. | It can still win an election. |
| Keep such a broker out of elections. Not built. | It may be the only replica that can win, and the log would have to know about hosts. |
| A fixed grace after each start. Not built. | Every recovery from a really dead host would wait too. |
| **Wait up to 20 s, but only while a peer's heartbeat counts more hosts** (`75f3c60`) | Chosen. A host that nobody hears is given up as soon as before. |

The first draft counted the 20 s from the broker's start. But a broker that returns from a partition is in the same position, so
they count from the last moment at which it heard no host at all. Peers first compared counts, which left a broker unprotected
if it missed one host while hearing another that all its peers missed. Heartbeats now carry names ([bug 112](bugs/112-takeover-rebuilt-a-sound-unit.md)).

## What failed

- The first test of spreading failed in four seeds of six: the old master won back the log that it had just
  resigned, whenever its timer came before its heir's. The log now makes it wait.
- Counting alone would give a share of every batch to a new broker that the suppliers' firewalls block, and
  those runs would stall. A broker now leads runs only while as many suppliers reach it as reach any other.

## Removing a broker

`broker remove` took 415 s with 27,000 ended runs, where refilling takes 60. Nothing was slow: it began 32 logs every half second. That
limit protects running runs, whose records queue behind one append of each log that is being copied. So the window is now 64 MiB of such
appends, which is 32 large logs or 512 small ones, and is topped up ten times a second. With 27,000 cancelled runs on a busy machine, one
removal of a live broker took 35 s, and one of a dead broker 53 s. Large ended logs were not timed.
