# Computing pure groups once

## The problem

[Computing twice](computing-twice.md) doubles the CPU of every step. It is there for models that draw on something beside their inputs. In a [runner](runner.md) we can see whether a model has.

## What is built

With the policy key `compute_once`, a model whose probe stayed pure starts in a **watched** runner.

| What could reach it | How that is seen | Then |
| --- | --- | --- |
| A clock, a pid, random bytes, a file of the host's, a file's time, a folder's order | The guard hears the call. Only a few calls on the FMU's own files count as harmless. | It gets the true answer, and is contained from then on. |
| `rdtsc`, `cpuid`, new code | Both instructions trap, and only ld.so may map code. | The runner ends, and the group starts again, open. A probe that meets one leaves the model unwatched. |
| `rdrand`, `rdseed`, `rdpid`; `getenv`; a signal handler, which would catch the traps | Its libraries' bytes and imports. | It is never watched. |
| Addresses | `personality` must have fixed them. | It is not pure. |

Each block says whether its copy has been pure since step 0. A lot draws one stretch of a sixteenth of the run for each group. The working copy stores an image at its start, and sums up its memory at its end.
After the last row, the second copy begins at that image if it is on another host. Equal rows and an equal sum finish the group. Anything else leads to a whole second computation.

| Option | Verdict |
| --- | --- |
| Judge by imports alone, as for sharing a process | No change to the guard, but it passes only 17 of 47 public FMUs. |
| Handle the traps, and go on | It needs C, and a model's own handler would take them. Three public FMUs meet one, all in their probe. |
| Save the class with the rows | Not built. A copy's class covers its whole past, so its next block tells a new master all. One that takes over after the last block computes twice. |
| Sample between two ordinary images | Cheap groups take none, and the vault keeps only the newest two. |
| Compare whole images | They hold clocks and identities. A sum of the pages needs no second upload. |
| Several stretches a group | Not built: each costs an image and a start. A night samples thousands. |

## Measured

`journal/experiments/pure_night.py night 2`: two vehicles of 180,000 steps without their loops, on five cores of a very busy machine, in turns. All CPU of brokers, agents and workers is divided by that of the
models' steps in the working copies, which is what a native plain loop would take. All six had the same digests.

| | Times the steps' CPU | Workers | Agents | Brokers |
| --- | --- | --- | --- | --- |
| Twice | 2.84, 2.93, 2.91 | 30 to 32 s | 5 to 6 s | 5 s |
| Once | 1.82, 1.86, 1.69 | 16 to 18 s | 3 to 5 s | 3 to 4 s |

The aim was 2. By their probes, 74 of 97 public FMUs are pure, and all 17 models of `exported`. Of the others, 19 read the environment.

## Wrong guesses

- **Memory would differ with block sizes and scouts.** It does not. But mappings merge otherwise after a restore, so the sum goes by pages, and leaves out those of zeros.
- **Printing takes nothing in.** stdio asks `fstat` of its output, whose size and time are a clock. That cost 13 of the 17 exports their class. A pure runner is now told that it prints to a pipe.
- **The image is in the vault by the run's end.** A host's first upload waits 2 s for its share. A sample now waits up to 4 s for it.
- **The master could adopt a sample like any second copy.** It would count its steps from 0. A sample's place is not saved.

## Why it is off by default

- A tester (a model) tried 33 sources, and these reach a model that stays pure: what libc noted at its start, namely the host's locale and cache sizes; the heap's addresses and unset bytes, which follow
  the host's environment; and `lseek` on its output. Two computations on unlike hosts would fail such a run, but a sample starts from the first one's image.
- It has met faults in 120 seeds from 6,000,000, and on one fleet, which lost a host and a master half way and still finished on samples.
- Memory that a model reads before setting it can hold what ld.so learnt of the host's files. The sample does not repeat initialisation, so it would not show that.
- A host that computes wrongly now and then is caught in only a sixteenth of its steps.
- A model that first uses `rdtsc`, `cpuid` or new code late in a run replays from step 0, and has no images after that.
