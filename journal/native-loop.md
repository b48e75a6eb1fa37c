# Stepping FMUs in a native loop

## The problem

A night has 1.2 billion unit steps, and scouts multiply that by 10 to 80. A real FMU's step costs 3 to 50 µs, so
whatever drives it must cost well under one.

| One unit's step, driven | µs | Source |
| --- | --- | --- |
| through libcosimpy | 10.5 | measured before the design |
| through FMPy | 4.5 | the same |
| through ctypes | 1.5 | the same |
| from bare C | 0.009 | the same |
| by `Group.advance`, one step a call | 0.41 | `bench/scout_mechanisms.py`, model `lag3` |
| by `Group.advance`, in a block | 0.07 | the same; it includes the model, a clock reading and the mode checks |

## The choice

A CPython extension that declares the few FMI function types it needs, so it builds with only a C compiler. Python
works out the layout once. The extension checks every offset as it is handed over, and trusts it afterwards. A group is
created and started in 0.3 ms. The fuzz, group and state tests also passed once under AddressSanitizer and
UndefinedBehaviorSanitizer, leaving out those that fork, open a namespace or load Python models.

An inside connection keeps its own ring of only the rows that it samples, so one long delay does not make the group
keep whole rows.

`fmi.reference` uses the same FMI calls, and none of the group's wiring: it delays, samples and converts by itself,
with numpy. It takes 46 µs a step for a 16-unit vehicle, the models included. The tests compare it with plain FMPy calls.

## A process to itself, without the process

| What units would share | What was chosen | What else was weighed |
| --- | --- | --- |
| The library's globals | The first unit loads the unpacked file, and later ones load a copy. | Always copying would keep 5,000 workers from sharing the library's pages. |
| C++ statics in inline functions | The loader merges these across copies (`STB_GNU_UNIQUE`), so a copy's are rewritten as weak. 5 of 64 public FMUs have them. | |
| Libraries that an FMU brings | `dlmopen`, only once a name is taken. | `dlmopen` for every unit: a process ran out of static thread-local storage after 11 namespaces, and a vehicle has up to 25 units. |
| `rand()` | `setstate` around the calls of a model that imports it. 10 of the 64 do. | A namespace each would have met that limit. |
| Floating-point modes | The control registers are compared around each unit's calls, and written only if they differ. | |

## Wrong guesses

**That `noSetFMUStatePriorToCurrentPoint = false` is the cautious value.** It promises nothing, so it looked safe. With
it, libcosim's quarter-truck FMUs return OK and stand still: the wheel was at 1.9e-6 m after 0.1 s, against 0.065 m with
true. The comparison with FMPy passed, because that loop had been given the same flag. Only the values themselves showed
it. Convoy can keep the promise, as a state is restored only into a new instance and scouts rewind memory. So it passes
true, and the FMPy loop uses FMPy's default.

**That a library built from sources has unprefixed functions** once the standard's override macro is set. A 20-sim
model did not, so the prefix is now read from the library's symbols.

**That FMPy's description has everything.** It drops a variable's own `relativeQuantity`, the limits of unsigned
integers, and all but the first start value of an array of strings. Those are read from the XML.

## Qualification needs fresh processes

Of 23 public FMUs that declare state serialisation, 12 restore exactly in a fresh process, 8 crash and 3 diverge with no
error. Two of the crashes were repeated with FMPy alone, to rule out Convoy's own calls. The three that diverge restore
correctly from step 0, so the evidence restores from five steps, and the quick probe from the middle.

A fork would not do as the fresh process: stale pointers in a state would still be valid there. The probe first took three
interpreters and 190 to 250 ms. With two, and a wait that does not poll, it takes 100 ms.

## The platform

Masking FMA and AVX2 changed the bits of 7 of 31 real FMUs, measured before the design. The platform's name therefore holds the features that
glibc really uses. It digests the maths library's answers, not its file: a security update would otherwise strand
every run that is pinned to the old file.
