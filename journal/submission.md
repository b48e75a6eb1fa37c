# Accepting a batch

## The problem

A batch is hundreds of runs, each with a log of its own on its own three brokers. It must be accepted whole
or not at all, and once only, though any broker may die in the middle and the client sends the same request
to a second broker when the first goes quiet. Accepting it must not hold up the runs that are under way.

## Where the commit is

One directory entry commits the batch. The question was what it holds. Sizes are for the 400 scenarios of
`convoy example night`, seed 1, which have no input tables:

| Option | Bytes in the directory | |
| --- | --- | --- |
| Commit first, with the plans; masters copy them into the run logs | 4,789,362; 145,838 under zstd | Not built |
| **Save each plan in its run's log first; commit names and members** | 10,649 | |

The first has no orphans and one step fewer. But every broker keeps the whole directory for good, and a sweep
with its own drive cycle in each case would put all those tables there. With the second, 365 nights take
4.1 MB of a broker's memory, as entries stay packed until they are needed. The entry has each run's name,
steps and models, so that a broker can say which run is stalled when it can reach none of its replicas.

The price is orphans: logs of a try that never committed. They never run and no customer sees them. After two
minutes a holder proposes `Abandoned`. The directory's order settles that against a late commit, so no
timeout has to be right for it to be safe.

## Ids

Deriving the batch's id from the client's key looked like free idempotence. It is unsafe: two brokers that
disagree on who is alive would found the same log with different members, and each set could elect a master.
So every try has a random id, the first commit for a key wins, and the loser's logs are deleted. A digest of
the scenarios catches a key that is used again for something else.

A broker catches up with the directory before it resolves anything. Otherwise a retry could be refused for
lack of the very disk space that its first try had been promised.

## Not holding up the loop

Resolving is Python on the broker's one thread. A thread would share the interpreter lock, and would make
simulations unrepeatable. So long work is written as coroutines on a small scheduler without a clock
(`broker/tasks.py`), and yields between slices. `bench/submission.py`, three alternating runs each, on 32
idle cores:

| Scenarios a slice | Submit 400 | Longest hold-up | Submit 4,000 | Longest hold-up |
| --- | --- | --- | --- | --- |
| 400 | 0.65 to 0.96 s | 293 to 430 ms | 5.3 to 11.3 s | 0.93 to 1.23 s |
| **16** | 0.52 to 0.86 s | 49 to 82 ms | 4.5 to 7.4 s | 0.25 to 0.38 s |

Peers give a silent broker 1.5 s, so large slices come close to causing failovers.

## Wrong guesses

- To avoid pauses, I first made full garbage collections all but impossible. A run's objects form cycles, so
  ended runs were never freed: a broker reached 977 MB after six batches of 4,000. A full collection takes
  0.22 s with 1,333 runs, and 0.51 s when they are all garbage. Now one is due when an eighth of the runs have
  gone, within 1% of the time (`broker/garbage.py`). The same broker ends at 500 to 570 MB.
- The disk check read the brokers' promises from their last heartbeats, so a second batch right after the
  first was accepted into the same space. Heartbeats now say how many batches they count. Two submissions that
  truly overlap can still overcommit.
- I took the directory to be append-only for ever. An override can undo its newest entries, and a broker that
  had applied them went on with a directory of its own. A test found it; such a broker now reads it again.

## A night whose runs each have a table

On 256 cores, 400 `exported` runs took 45 to 55 s from their files to the last run's row 0: 26 s in the client, 10 s until the batch was accepted, and 8 to 15 s to start.
The aim was 15 s. The figures below are from four cores of a busy machine, old and new in turn. The whole has not been timed again on 256.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Whole columns | CPU to load the 400 files | 22.1, 23.4, 30.4 s | 9.1, 10.3, 10.9 s |
| One plan for other table numbers | CPU to resolve them | 4.3, 4.6, 6.1 s | 0.44, 0.62, 0.66 s |
| Fewer reviews, and no search for hosts by a placed run, measured together | One broker's CPU until 48 runs have saved a step | 14.4, 11.6 s | 9.4, 10.3 s |
| | The time until then (`experiments/start_phases.py 48 1 SEED`) | 44.4, 36.9 s | 35.8, 36.8 s |

### Reading

Each of a table's 10,800 cells went through some twenty Python calls: for its unit, the decimal mark, arrays, clocks, and at last its value.
Now each of these asks the whole column first, as in "does any cell hold a colon?". A column's distinct cells are matched by the one pattern for numbers, and converted together.
Any cell that this leaves goes the old way, so refusals have the same words and order. `-0` is among them: as a whole number it has no sign, and `float` would give it one.

20,000 seeded messy files gave the old reader's bits (5,137) or its message (14,863), and the packed night has the same bytes.
`numpy.loadtxt` and `pyarrow.csv` were not tried. They would come near the floor of 1 ms a file, but have their own rules for numbers and quotes.

A scenario still takes about 25 ms. Of that, 45% goes to passes over columns, 30% to making a `Row` of each line and finding the header, and 16% to the TOML file.
A sheet that held columns instead of rows might halve it, but every check on sheets is written for rows.

### Resolving

Cases that differ only in parameters already shared one plan, but a table's numbers were part of the key. So a drive cycle or an ambient temperature of its own cost each run a full 11 ms.
Apart from `table_sampling.checked`, only three rules look at those numbers: an input that is no Float64, a first guess, and a held column's slope.
A plan with none of them now serves every case whose tables have the same sizes, and only that check is repeated. The night has 4 full resolutions instead of 400.
Its jobs have the same bytes. A run's estimate of memory is the first case's, as in any sweep, and differs by at most 96 bytes in a megabyte.
Other plans stay under their exact numbers. Otherwise eight of them would fill a key's places, and a sweep with more tables would be resolved in full.

### Starting

We expected reviews to be the cost, as a run had five a second while any second copy was starting. We gave such a run two at most, on a broker with 32 runs or more.
That saves the broker's CPU, but two turns show no sure gain in time. In a profile, reviews had been 6% of the brokers' samples, and the search for hosts 5%.
**That change was taken out again** ([its code](experiments/fewer_reviews.patch)): with it, a simulated host that lagged was no longer relieved within 45 s. Copies move only at a review, which is the likely cause. The search for hosts stays gone.

On one machine a start is bound by CPU, and no one place has most of it. For 40 runs of 100 steps, which are 1,280 copies, drivers took 62 s, agents 48, runners 30 and brokers 27.
So a copy costs over 100 ms, of which its runner has 23. The drivers' share includes each new driver's image of a blank runner, spawning, and the guard's answers while a model loads.
That was left alone. Nor have we traced why 200 runs start more slowly on one machine than in 0.6.0.
