# Keeping what a release stored

## The problem

A cluster's logs outlive the code that wrote them, and an operator upgrades with runs under way. The stored structs
say "add fields, never change one", but nothing checked it: every test read only what the same code had just written.

## The options

They were weighed by reasoning. Only the last was built.

| Option | Why, or why not |
| --- | --- |
| Check out the release in the test, and run it | It needs the git history, a second native build, and old libraries for ever. |
| A stored sample of each struct | Small, but it shows only that bytes decode, and misses what is derived from them, such as a vault's keys. |
| **A whole fleet that lost power in mid-run** | 144 kB packed, and about 13 s to test. Today's code must finish its runs with the bits of that release's reference. |

Three things tie a run to its machine, and the archive avoids each. A model's hash depends on the compiler, so the
model is C source. Its bits depend on the maths library, so it uses plain arithmetic, and the test gives the hosts the
recorded platform's name. Keys cannot be committed, so the fleet gets new ones; the brokers' data names none of theirs.

The archive of 0.2.0 was recorded with `fa8a59d`, whose package still called itself 0.1.0: the version had been left until the
release, and was then forgotten. So it is now raised as soon as a release is made.

## Two versions at once

An archive shows that stored data opens, but not that two releases can talk. `python bench/upgrade.py` starts a fleet
with the old program, and replaces one node at a time while four vehicles of 150,000 steps run. From `fa8a59d` to
`8c1959a`, on 2 cores, once with the brokers first (seed 91) and once with the hosts (92): no unit was rebuilt, neither
client saw a saved step fall, and both fetched the reference's bits. It is not among the tests, as it needs the old
release installed.

## A rule that was not enough

"Only add fields with defaults" is wrong for `GroupSpec` and `UnitSpec`. A snapshot names its group by the encoded spec,
so one more field makes every stored snapshot another group's. The runs would still finish with the right bits, by
replay from step 0, so a check of the results alone would pass. The test therefore asks from which step each unit
recovered, and that is the one check that failed when such a field was planted.
