# Addresses are a recorded input

**The problem.** A model's rows can follow its addresses: through a hash of a pointer, or an unset variable that holds one. Copies had shifted addresses so that such a run would fail
([1644](bugs/1644-addresses-repeat-in-runners.md), [4225](bugs/4225-huge-pages-undid-the-shift.md)). But the shift was drawn from the copy's name, so two copies could agree by chance, and another run then gave other rows.

| Option | Verdict |
| --- | --- |
| A better shuffle | For any two layouts, some property of an address is the same in both. A model that follows one bit passes half the time. |
| A fixed layout for each line | Runs without faults repeat. After a vote or a death, other lines agree on other rows. |
| No shift, and nothing else | Runs repeat, but a unit's addresses follow its neighbours' sizes and its host's variables, and the reference gives other rows. |
| A place by the hash of a unit's name | Names collide in the few hundred places that fit. The plan fixes a unit's place in its group anyway. |
| **A plot for each place in a group** | Nothing is left to chance, so there is nothing to detect. |

**The design.** `fmi/native/plots.c` gives each unit fixed addresses for its stack, its heap and its library. ld.so takes no address, so all others above the library's are reserved while it loads.
A unit that has its runner to itself uses libc's heap and the kernel's mappings. Those now begin at fixed addresses, and the loop's arrays, whose sizes follow the wires, have a heap apart.

`convoy reference` computes most units in its own process, and again in a runner with the unit's plot. Rows that agree are therefore the cluster's. If they differ, and a probe says that hosts would contain the model, it begins again with that model in a runner.

**Wrong guesses.** With the start of libc's heap fixed, blocks still moved with `LC_ALL`. Neither `regcomp` nor the first use of the locale was the cause: `fnmatch` allocates wide characters, and the loader calls it for each symbol.
A unit's folder was an input too: `unit-10` is longer than `unit-1`, and models copy that path to their heaps. It is now named by the unit's place in the whole group.

**Cost,** by count: about 25 more system calls for each unit's start, and up to two more pages of page tables.

**What remains.**

- An open model's threads, programs and interpreter get their addresses by timing, so no layout can be fixed. Its lines now have different shifts for certain, where one pair of workers in 251 had the same. It can still follow a property that both layouts share.
- Another libc, another build of Convoy, or a kernel that aligns mappings of over 2 MiB otherwise, moves some addresses. That is a difference between hosts like any other: like hosts agree, and unlike ones fail the run.
- The reference has each unit alone. So the loop's arrays, the system's libraries, the units beyond a group's 255th and a heap beyond 8 GiB lie elsewhere in it. All runs still agree. It moves the arrays in its second runner, and so refuses most models that follow them.
- A scout of a unit with libc's heap places large blocks otherwise, as it may map nothing. Real units check every scout's rows.

**Tests.** `tests/fmi/runner/test_addresses.py`, and `test_late_rows_that_follow_a_contained_units_addresses_are_the_references`.
