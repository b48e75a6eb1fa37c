# 5542: tries of scouts fed on their own load

**Found** by timing ten exact nights on 22 brokers and 43 hosts, once [4900](4900-slow-runs-kept-places-sized-for-fast-ones.md) was fixed. 3,600 runs were let in, and together saved 2,500 steps a second, where 660 had saved 4,900.
2,800 loops had scouts out, at 0.4 steps a round, and 17,000 units had moved.

**Causes.**

- One loop of a batch should try scouts at a time, on each broker. It lost its turn after 3 s with no round, but kept its scouts. Under load a first round takes longer, so another began every 3 s, and added to the load.
- Each of ten batches had a turn of its own, and one success would have let all its loops try at once.
- A run that was starting or moving any copy was reviewed five times a second, and each review recalled its loop.
- Once a step took 0.5 s, every row was late, and recalled its loop so that an open model's wait would be noted. A step then cost 14 reviews, so it stayed late. This showed only afterwards, with three brokers on one core.
- Scouts made hosts lag, so copies moved, which was more work for the brokers.

**Fix.** A turn lasts while its loop is ticked, or for 60 s after its last round. A broker gives two at a time, over all batches. Exports' tries that have not yet paid count as failures meanwhile, so each success lets four try.
A broker that lags reviews a lent run about once a second while only a second copy or a move is in trouble. One that lags by 30 ms moves copies only off hosts that are slow or drain, and lets one export try at a time.
Late rows recall only a loop that has an open copy. Such loops [can still fall into that trap](5543-late-rows-of-open-models-keep-a-broker-overloaded.md).

**Cost.** Where scouts do help exports with their own solvers, they reach a batch's runs in a few generations of tries, and not at once. On a broker that lags, a lost second copy may be replaced a second later.

**Tests.** Those of `test_tries.py` and `test_lockstep.py` that name this bug. The rule for moves has none.
