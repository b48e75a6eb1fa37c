# 51: a sweep's value lost to the vehicle's

**How it showed.** A grid's `gains = [10, 20, 30]` ran as 10, 5, 30. `resolutions = {}` beside `base` kept the vehicle's.
Found by the directed tests of 0.4.0.

**Cause.** Vehicle and sweep were merged into one table, in which an element wins over its array. Every table beside `base` was merged. A swept pattern kept its place before later ones.

**Fix.** Each parameter has an `Origin`, and a sweep's outranks the vehicle's. `resolutions` replaces, and a swept pattern comes last. One that fits only connections with their own resolution is refused.

**Cost.** A sweep that relied on merging must repeat the vehicle's patterns.

**Test.** `tests/scenario/resolve/test_assignment.py`.
