# Computing pure groups once

**Replaced in 0.7.0 by [two copies](two-copies.md).** Purity stays, but samples and `compute_once` are gone.

A clock no longer makes a group impure: see [the run's clock](the-runs-clock.md).

## The problem

[Computing twice](computing-twice.md) doubles the CPU of every step. It is there for models that draw on something beside their inputs. In a [runner](runner.md) we can see whether a model has.

## What is built

A model whose probe stayed pure starts in a **watched** runner. That spares its images [an audit](audited-images.md). It is computed once only if its policy says `compute_once = true`:
that was the default until [a faulty host's rows finished a run](bugs/2014-a-faulty-host-finishes-wrong-rows.md).

**The rule:** one computation is enough only where a second, on another host, would provably have begun in the same state and met nothing new.

| What could reach it | How that is seen | Then |
| --- | --- | --- |
| A clock, a pid, random bytes, a file of the host's, a file's time or holes, a folder, its output's size, 256 MiB at once, new code | The guard hears the call. Only a few calls on the FMU's own files count as harmless. | It gets the true answer, and is contained from then on. |
| `rdtsc`, `cpuid` | Both trap, and [our handler comes first](bugs/1265-a-handler-takes-the-counters-trap.md). | The same: the traps are lifted. After a restore, the group replays. |
| [A full disk](bugs/1642-a-full-disk-reaches-a-pure-model.md); [a file of its FMU that is gone or changed](bugs/1641-a-pure-models-file-is-removed.md) | stdio's error flags; the guard looks at each file that it names. | It is contained from then on. |
| `rdrand`, `rdseed`, `rdpid`, `xbegin`, `lsl`; `getenv`, `dlopen`, `dlsym`; [signal handlers](bugs/1640-a-signal-reaches-a-pure-model.md); `write` | Its libraries' bytes and imports. | It is never watched. |
| All that lies in its memory at step 0: libc's notes of the locale and the CPU, the heap's addresses, unset bytes | The sample initialises a copy of its own, and the sums of the two memories must be equal. | Otherwise it is computed twice. |
| libc's files, the kind of CPU, the kernel's release, its user, umask and limits | They go into that sum. An image stays pure only where they are the same. | Likewise. |

Each block says whether its copy has been pure since step 0. A lot draws one stretch of a sixteenth of the run for each group. The working copy stores an image at its start, and sums up its memory at its end.
After the last row, the second copy initialises on another host, and goes on from that image. Equal rows and equal sums finish the group. Anything else leads to a whole second computation.
The class and the sum are saved before the last rows, so a new master takes the sample again, and no more.

### Making two hosts' memories equal

| It differed by | Now, in a watched runner |
| --- | --- |
| The environment, in which each service has its own id | Only the variables that libc reads. A late library of the host's, which might read others, ends the runner. |
| What ld.so's start took, and the core that it ran on | The blank runner starts with both traps set, and the guard answers: no time, and no core's number. That costs a driver about 15 ms, once. |
| malloc's random key; the thread's id; the times of the libraries | Constants. A call that names the thread by that id ends the runner. |

### What the default must not cost

| Case | Answer |
| --- | --- |
| Unlike hosts, or no shared vault: a long group would lose its early second copy, and then fail its sample | Each offer has a digest of its host. With no like host, all is as before. |
| A cheap group: an image and its upload cost more than a replay | No sample if the stretch takes under 5 ms. |
| A host's first upload waits 2 s for its share | A sample waits for its image no longer than a replay would take, and 4 s at most. |
| A long group ends a sixteenth of its time later than with an early copy | **Left.** The sample could run as soon as its stretch is saved. |

| Option | Verdict |
| --- | --- |
| Judge by imports alone, as for sharing a process | No change to the guard, but it passes only 17 of 47 public FMUs. |
| Give libc a fixed locale and cache sizes | Those would be false answers, and the list would never end. Comparing whole memories needs no list. |
| Trap the first reading of the environment | Not built. It would admit the models that import `getenv` and never call it. |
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

As the default, on four cores and with each sample's own initialisation, it took 1.81, 1.81 and 1.80 times, against 2.79, 2.81 and 2.97. Two earlier tries took 2.01 and 1.85.

The aim was 2. Before `dlopen` and `dlsym` counted against a model, by their probes, 74 of 97 public FMUs are pure, and all 17 models of `exported`. Of the others, 19 read the environment.

## Wrong guesses

- **Memory would differ with block sizes and scouts.** It does not. But mappings merge otherwise after a restore, so the sum goes by pages, and leaves out those of zeros.
- **Printing takes nothing in.** stdio asks `fstat` of its output, whose size and time are a clock. That cost 13 of the 17 exports their class. A pure runner is now told that it prints to a pipe.
- **The image is in the vault by the run's end.** A host's first upload waits 2 s for its share.
- **The master could adopt a sample like any second copy.** It would count its steps from 0. A sample's place is not saved.

## A second tester

Another model, which wrote none of it, tried 64 habits that begin only at step 151. Each ran in one block; in small blocks with scouts and images, on another core; and through a restore.
Eight gave other rows and stayed pure: three with signal handlers, two with a full disk, a removed file, `lsl` and `xbegin`. All are closed. The new rules on imports and bytes exclude none of 36 builds of `exported`; public FMUs were not counted again.

On fleets, hosts that differed in `LC_ALL`, `MALLOC_PERTURB_`, `GLIBC_TUNABLES`, umask or stack limit took no sample. Where their rows differed, the further replay settled it as ever: the run has the rows of the host that got it.
[Late addresses and unset variables](bugs/1644-addresses-repeat-in-runners.md) repeat in runners, whether computed once or twice. The reference now finds them.

## What is not shown

It was off at first, as a tester (a model) reached a pure model by the locale, cache sizes, the heap and `lseek`, and the sample skipped initialisation. These remain:

- `xbegin` and `lsl` are found only in their usual forms: the bare bytes of `lsl` occur by chance in 2 of 36 exported builds. Hand-written code can hide them, or write and set handlers by raw system calls. It can also read the runner's own buffers by their addresses.
- A model that finds the environment by a constructor's third argument sees only libc's variables.
- Another program may change a file that it already has open or mapped.
- A host that computes wrongly now and then is caught in only a sixteenth of its steps.
- All hosts were on one machine. Other CPUs were only pretended.
