# Which builds a host keeps, and what it believes of the vault

Hosts used to learn from the vault itself which builds were in use: a mark that was written while a unit ran. So a waiting run's
build was never stored, a stalled run's expired, and whoever wrote a mark and a file had that file loaded. Nothing here was measured;
the options were weighed on what they can prove.

## Who knows that a build is needed

| Option | Verdict |
| --- | --- |
| The directory lists each batch's builds | It does not know when a run ends, and older batches would list none. |
| A run's master tells the hosts | A run without a majority has no master, and that is when it waits longest. |
| Each broker tells of the unended logs that it holds | Taken. It needs no new record, so it covers runs that earlier releases stored. |

One broker's word pins a build. Deleting one takes the word of all, each caught up and able to read every log that it holds. A dead
broker therefore holds up deletion until it is removed, which costs only disk.

The first plan was to deposit what is pinned. But the brokers accept a run while all its supplier's hosts are down, and the file may
be replaced and the disks emptied before any host hears of the pin. So every build that is open to a customer is deposited as soon
as it is offered. One host uploads it, once, within the link's share.

One gap is left. A build that no run pins, and whose hosts have all been down for `keep_replaced_s`, can be expired by another host of
the supplier. A run that is accepted after that needs the owner's file or one host's disk.

## Proof

| Option | Verdict |
| --- | --- |
| A secret that a supplier's hosts share | The only one that holds against an operator too. But hosts cannot reach each other, and one joins with a single command: a secret that must be carried by hand would be missing by default, and takeovers with it. It was [added later](bugs/2422-an-operator-can-sign-snapshots.md). |
| Hosts sign with their own keys | Taken for snapshots, and for a build's terms. The object carries the certificate, so a reader needs only the authority's. The signature covers the object's name. |
| The hash that a run pins | Taken for builds. Brokers accept a hash only from a host of that supplier, so a file that has it is what such a host offered. |

Signing builds as well would add nothing: whoever can make a broker pin a false hash can also get a host's certificate. It would
also have lost the builds that earlier releases left in vaults, which the hash proves as well as any. Their snapshots have no such
witness, so they are not loaded, and their units replay from step 0 with the same bits.

A reader does not look at a certificate's dates. It does refuse a revoked host's snapshots, all of them, as the time of a signature
cannot be known.

## The other steps that cannot be undone

| Step | What it waits for |
| --- | --- |
| Withdrawing a replaced build | `keep_replaced_s` on the monotonic clock, and every broker's word. |
| Deleting it from the shelf | 300 more looks at the folder, each with every broker's word, as a run may have been accepted just as it was withdrawn. |
| Deleting a folder that the index does not name | Every broker's word. An index that cannot be read is tried again, and is not taken for empty. |
| Deleting a build from the vault | Its age by the vault's clock, and two looks 15 minutes apart by the host's that find it untouched, with every broker's word at both. |
| Deleting a vault's copy that fails its hash | Nobody does. A host that has the build uploads another beside it. |
| Deleting a run's snapshots | The master's word that the run has ended. |
| Deleting orphaned snapshots, and a snapshot's chunk that fails its hash | Three days by the vault's clock; one bad read. These were left, as a replay gives the same state. |

## A platform's parts

A run pins each model's platform, such as `x86_64+avx+avx2+fma/glibc-2.36/7e242d53/09b1c4e2@NAMES:VALUES`. Its parts are:

1. The architecture, and the CPU features by which glibc picks its maths functions.
2. glibc's version.
3. A digest of those functions' answers.
4. A digest of the host's libraries that the model links to, apart from the runtimes of C, C++ and Python.
5. A digest of the libraries that the model loads by itself in the probe's first four steps, if there are any. It is missing unless
   the model takes those steps with its default parameters.
6. After the `@`, digests of the published outputs' names, and of their values in those steps. They are also missing if the model needs a
   special start. Values count only between platforms with the same names, so a change of policy strands no run.

A platform with fewer parts, as `convoy reference` gives, matches all that begin with it. Only hosts of one platform can take over
from each other. A host probes a model again when one of its libraries changes, or another comes to a folder that the loader searches.

When no host has a run's platform any more:

- **A run that has not begun** gets another of the same build after 5 s, and its status says so. It waits while one of the supplier's hosts is probing the model, or is away and not revoked.
  A unit whose scenario names a `platform` keeps it, as does the rerun of a run that did not finish.
- **A run that has begun** computes no new row on another, so it stalls if it loses a unit. Its [second computation](../docs/architecture.md#computing-twice) may
  use another, and stalls if that gives other rows. So before an update, drain the last host and let its runs finish.

To make a newer machine match an older one, hide features in its `host.toml`, by the names of the
`glibc.cpu.hwcaps` tunable (glibc 2.33 or later):

```toml
mask_cpu_features = ["FMA", "AVX2"]
```

A model can still differ after its first steps, through its environment, a file, a library that no probe saw it open, or code that it picks
by CPU. No probe takes every path, so only a replay, the second computation or a [rerun](../docs/cli.md#compare-and-rerun) shows that, and the run then fails.

Only x86-64 is tested; on AArch64, only loading and stepping have been tried, under emulation.
