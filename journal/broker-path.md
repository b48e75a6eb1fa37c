# An answer's path through a broker

## The problem

In [the first `hard` batch with Newton's method](nights-with-newton.md), brokers spent 250 µs on each step of a run, and were 67% busy. The targets
need two to three times as many steps from the same cores. A night whose scouts sent 44 GB moved 104 GB on the suppliers' links.
We set out to halve the CPU. **We got 27 to 30% on `hard` and 11% on `night`,** on small fleets, and part of that is from fewer exchanges.

## How we measured

Four cores of a 32-core AMD EPYC virtual machine, which other work kept at a load of 50 to 1,500. One version's CPU varied by half from minute to
minute. So each comparison ran both sides at once, in one of three ways:

- two fleets with the same seed, whose brokers shared one core;
- one broker that switched a setting every second;
- two builds of the solver in one broker, given every call in random order. Their answers had to be the same bytes.

Fleets had 28 hosts, 1 to 3 brokers and 5 to 12 runs. None had 33 brokers and 181 hosts, so what we say of that size is arithmetic.

## Where it went

An exchange took 700 to 820 µs. By `perf`, the interpreter had 40%, our native code 28%, the kernel 14%, `libc` 8% and TLS 4%.
It was about 280 calls, and no Python function stood out. A call that takes 30 ns in a loop took microseconds here: after a sleep of 5 ms,
a chain of loads that had cost 13 ns each cost 470. So the price is that of the memory that an exchange touches, and of each frame.

Counting frames showed more than profiling did. With 33 brokers and 181 hosts, nearly half of a broker's frames have no step in them.

## What we kept

| Change | Before | After |
| --- | --- | --- |
| Real rows travel as changes from their block's first row | raw: 600 B a step in `hard`, a quarter of its bytes | 0.36 of that; 0.32 in `night` |
| The solver has a ring for each signal and pin: taking an answer | 35 to 50 µs | 17 to 21 |
| The same: making a guess's rows | 16 to 25 µs | 10 to 14 |
| The solver gathers those rows itself, and plain columns need no test for each cell | 20 µs of gathering an exchange | 3 |
| No keepalives between heartbeats: an idle host link, both ways | 6.9 frames a second | 3 |
| Beats go with the log's heartbeats, and receipts with pulses: frames between brokers in `night` | 14,700 | 11,900 |
| Rows share one commit a tick: 36 small runs on 3 brokers | 854 commits | 624, and at most 20 a second each |
| An idle broker of 12; an idle agent | 73; 15.4 ms a second | 61; 11.0 |

Any other change, an end or 256 KiB of rows is committed at once. Nothing is acknowledged before its commit, as before.
Raw rows remain valid wherever packing would not shorten them, so a lockstep block of one row costs nothing more.

In the same hours echoes became five times as cheap, and rounds came to need fewer exchanges. The totals include that.
They compare `46659de` with `523cf74` or a little later, and include each broker's idle cost. The first and third pairs were checked against the reference.

| Batch | Brokers' µs a step | Exchanges a step | Bytes a step on suppliers' links |
| --- | --- | --- | --- |
| `hard`, 8 runs, 1 broker, seed 32 | 196, then 143 | 0.35, then 0.24 | 2,710, then 1,950 |
| `hard`, 7 runs, 1 broker, seed 32 | 196, then 138 | 0.32, then 0.23 | 2,680, then 1,860 |
| `night`, 10 runs, 3 brokers, seed 31 | 242, then 215 | 0.12, then 0.11 | 1,160, then 850 |

So an exchange costs about what it did. It has a fifth more rows, and a larger share of real steps, solves and idle cost.
In the `night` pair the hosts were starved, and real blocks outnumbered scouts' answers. At full size a broker should handle
about 30% fewer frames, and make 20 commits a second for 72. We have not measured that.

## What lost

| Option | Result |
| --- | --- |
| [The loop naps,](experiments/broker_batching.py) so that messages are taken in batches | 715 µs an exchange; 705, 663 and 637 with naps of 3, 8 and 20 ms. Every round would pay half a nap. |
| [A round's answers are unpacked together,](experiments/broker_batching.py) just before its solve | 544 µs, then 514. A damaged answer would then fail while another host's message is in hand. |
| Huge pages for the whole heap | 936 µs, then 912, with 37% more memory. |
| [The changes' codec in vectors](experiments/changes-in-vectors.patch) | Packing 3.1 ns a cell, then 3.2; unpacking 2.8, then 2.4. It waits for memory. |
| A ring for each group in the solver, without prefetching | Taking fell by 20 µs, and solving rose by 30. |
| zstd for real rows, as in the log | 0.39 to 0.42 of their size, for 0.32 to 0.37. On top of the changes it gains 1 to 2%. |
| Sending equal columns once | Nothing. |
| Real steps and saves every 1.2 s, for 0.4 and 0.5 | In `night`, brokers 9% less, agents 6% less, scouts 2% more. Every run's longest pause would grow. It is the first thing to try where brokers are the limit. |

## Not tried

- **Hosts' heartbeats could go with scouts' answers.** That is about 200 of a broker's 1,700 incoming frames a second. But round trips are measured by them,
  and a large frame on a slow link would bias that.
- **Real inputs could name the guess that already holds them,** for another 6% of the bytes. An agent may refuse a guess, and real steps must never depend on one.
- **Fewer or smaller receipts.** They are about 2 GB of a five-minute night, and rarer ones would prove less.
- **Compiling the master's Python.** The interpreter is still 43% of a broker, spread evenly, so halving its CPU probably needs that or fewer exchanges.

## Wrong guesses

- That cold caches could be warmed by batching. Each answer sweeps tens of kilobytes of rows, and ten answers in a row were hardly cheaper than one.
- That the codec was bound by arithmetic.
- That `py-spy` could be believed on a shared core. It put socket writes at 19%, and at 6% once the broker had a core to itself and no probes in it.
