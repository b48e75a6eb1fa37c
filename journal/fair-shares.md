# Fair shares

## The problem

[Shares](starts-and-shares.md) decided only who got a place. The kernel then divided a host by processes, and a broker served messages as they came.
Seats and a broker's memory went by priority and age. The operator's shares reached only runs that waited without a log.

The figure that we had, 3.9 times as long as alone, came from cores that the whole fleet shared. On five cores the same command gave 1.6 s against 1.7 s, before any change.
So `bench fair` gives the busiest supplier's host one core of its own. With `--steps 1000`, a colleague's run then took 24 s alone, and behind 500 runs it had not ended when the bench was stopped, over two minutes later.

## One order

`shares.py` has it: the company's recent use for its share, then priority, then the person's use. Each resource counts its own use.

| Resource | Use | Half-life |
| --- | --- | --- |
| Admission | Seconds of runs that hold places | 30 s |
| Seats | The same, of runs whose seats others wait for | 120 s. With 30 s, one seat and a share of 3 gave 30 runs to 12 |
| A host's CPU | What its workers report | 2 s |
| A broker's CPU | The time that each message takes | 2 s |
| A broker's memory | Bytes held now | |

Each reservation carries the operator's share, so a batch of any size meets it. We had planned one way of admission for all batches instead.
But only the first 512 runs are dealt to hosts together, which a night needs, and admission cannot slow what it has let in.

A share of 3 gave places 2 to 1, as an account that had exactly its part was still first in the queue. It now goes last. Any batch could also have 8 runs admitted, which is now 1.

## A host's CPU

| Option | Why, or why not |
| --- | --- |
| A cgroup for each account | An agent has no right to make one, and one driver serves all accounts. Not run. |
| Niceness | It cannot be lowered again. Not run. |
| Stopping processes | A stopped worker counts as a fault, and may hold a licence server's lock. Not run. |
| **The agent holds back work** | Chosen. It acts only while the host lacks CPU and several accounts have work. A long block is held between its slices. |

It took several forms. The figures are single runs of `bench fair` on five cores of a busy machine, and the first two forms shared three of them with a second fleet.

| Form | A colleague's run of 600 steps, 13 s alone | Two companies, shares 1 and 3: steps a second |
| --- | --- | --- |
| One copy a core. A turn ends with any answer, or after 30 ms | 17, 53, 43 s | 399 and 242 |
| A turn lasts until the scout answers. Cheap exchanges go together | 22, 23, 10 s. Alone on the cores: 21, 20, 23 s | 237 and 323 |
| The same, with `--steps 100 --runs 3000 --no-scouts` | 6.3, 6.6, 5.7 s, against 5.8 | **14 and 48**, where one alone made 846 |
| A timer ends a silent worker's turn after 10 ms | | 191 and 327 |
| A host takes runs again as soon as one tick shows no lag | | 270 and 351 |
| **Starts go by shares too** | | 206 and 582 |
| The same, with 600 steps and scouts again, on a new seed | 27, 29, 28 s | 178 and 147. Begun together: 333 and 771 |

- The first form leaked: a scout takes 200 ms, so turns ran out, ever more scouts ran at once, and the newcomer's waited 0.85 s.
- The second left the core idle. Some messages get no answer for a while, such as a second copy's start, and with all else held no event came to end that turn. The tests' model had no such worker. Only the run without scouts showed it plainly.
- Within an account, equal turns would give a scout hundreds of times the CPU of a plain step. So a copy waits in proportion to its last turn. That was not measured by itself.

With the second form, 16 runs of the night on one core took 97 and 232 s for one person, and 61 s divided between two. That is too noisy to show more than that nothing broke.

## Copies with scouts take no turns

The last form cost too much (bug 1460). Two companies, with shares 1 and 3, each submitted 300 `campaign` runs of 600 steps, one just after the other.
The busiest host had one core. Two such fleets ran side by side, with their other nodes on three cores. Seeds 171 to 173; rows were not checked.

| Form | Steps saved in 60 s | Their ratio after the first 15 s | A colleague's run behind 500, 13 s alone |
| --- | --- | --- | --- |
| One company alone | 59,400 | | |
| No turns | 58,700 | 2.6 | 127 s |
| Turns for all | 20,100; 15,100 | 2.0; 2.5 | 27, 29, 28 s, from above |
| Guesses take no turns, but their copies' real steps do | 42,500; 50,200 | 3.4; 1.3 | |
| **A copy with a scout takes none** | 56,000; 68,000 | 2.2; 1.7 | 105, 92, 29 s |

The last column is `bench fair --steps 600 --seed 1712 --seconds 20`, on four cores that had other work at first.
So the host has its pace back, and a lone run with scouts has lost most of what turns gave it. Shares still decide its places and starts.

We had guessed that the core idled. It never did: 135 of 180 copies had a guess outstanding, one worked at a time, and their real steps waited behind the guesses.
Why that CPU gave so few steps was not traced. Turns for scouts only while some account has few copies might serve both ends, but one long run would then slow a whole night. Not run.

## Except on a host with a backlog

Such a host [keeps few copies](starts-and-shares.md#enough-copies), so turns cost it little. `bench fair --steps 600`, on four cores of a busy machine. Alone, the colleague's run now takes 1.9 to 2.7 s.

| Form | It starts; ends, s | Steps a second: one company; two, with shares 1 and 3 |
| --- | --- | --- |
| Scouts take turns, which end with any answer | 0.5; 7.7, 7.2, 9.1 | 1,059; 267 and 1,102 |
| **A turn lasts until the scout answers** | 0.4; 2.2, 2.3, 2.2 | 1,027; 279 and 707 |
| The same, on seed 1799 | 0.6; 2.4, 2.2, 2.4 | 804; 195 and 503 |
| The same on every host, behind 100 runs of 5,001 steps that all start. Alone it takes 7.2 s | 1.1; 19, 28, 21 | 1,899; **796 and 37** |

So behind long runs, scouts still take no turns.

## A pause

A paused run is set aside like one that lacks memory. Its hosts report its copies as strays within 2 s, and are told to end them. That needs no new message, and works the same under a new master.
On `resume` it queues for its seats and places, as after a stall, and replays from its last image.
Keeping the instances would spare that replay, but would free neither memory nor licences. It first showed as `stalled`, which reads as a fault, so it is `queued`.

## Checked with faults

- Two companies had 32 `night` runs of 500 steps, half with scouts, with all hosts on one core. The host with most units was killed, and started 6 s later. All rows were the reference's.
- Three runs of 4,000 steps shared two seats, counted by lock files. Two were paused, and the first one's master was killed. One was then resumed, from an image, and one cancelled.
  The third was paused in its second computation, and a broker was killed again. Each pause freed its seat within 6 s, no third instance ran, and both that finished had the reference's rows. This found 1710.

## Left open

- [1711](bugs/1711-units-with-scouts-are-not-slowed-by-shares.md) and [1710](bugs/1710-a-cancel-in-a-pause-leaves-snapshots.md).
- Priority does not count for CPU, and a supplier's own `shares` do not count for seats.
- The brokers' lines are shown by a test alone, as no broker was the limit on these fleets.
