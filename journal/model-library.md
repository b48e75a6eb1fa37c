# The model library and the owner's policy

## Keeping the agent light

A fleet starts hundreds of agents at once, and an agent must survive any FMU. So one low-priority helper process unpacks
and probes all new files, and the results are kept by hash and platform. With the example models, on a shared 32-core
x86-64 machine, measured once with a script that was not kept:

| | CPU |
| --- | --- |
| First start, one model | 0.41 s |
| First start, three models | 0.79 s |
| Later starts | 3 ms of wall time |
| A look at an unchanged folder | 0.35 ms |

The folder is polled, as inotify does not see another machine's writes to a network mount. A file is taken once two
looks agree, but that is only a courtesy: the helper hashes and unpacks a private copy, and half an archive has no
directory, so it is refused and the previous version stays.

## A replaced version on a host that never had it

A run pins a hash. If the owner replaces the file and the run's host then dies, a successor with a new or emptied disk has
only the new file. Keeping old versions on each host does not cover that. Copying a version to the vault when it is replaced
fails if its hosts are down at that moment. Copying every FMU at every start wastes the link. So a version is copied when a
run first uses it. That lost the versions of waiting runs, and made the vault a source of code:
[pins and proof](pins-and-proof.md) has what replaced it.

## Which parameters to publish by default

Publishing none would be safest, but then a supplier that has just joined could run no scenario that sets anything.
Publishing all gives away a Modelica export's structure and calibration, as it lists inner components' parameters with their
values. The default is the top level: names with no dot. Binary parameters are left out, since nothing can be checked about them.

## Text that names a file

Hiding all String variables would break honest labels and mode names. They are published, and a value with a slash or a
backslash, or equal to `..`, is refused unless the owner lists the variable under `paths`. The agent checks parameters. Inputs
arrive in rows that it does not read, so the native loop checks those. The cost is that "m/s" needs the owner's leave too.

## A slow model

One helper prepared all FMUs in turn before the host went online, and a probe's process had 60 s for two instances. So a model
that initialises in 30 s lost its snapshots, and one that takes 70 s was probed again at every start while the host stayed
away. A probe now allows each call what a run allows it. Preparing all models at once would have started a Python for each, on
hundreds of hosts of one machine, so they still go in turn, and one that takes over 2 s is left with its helper while a new
helper goes on. The host goes online after at most 5 s with what is ready.

That left the model itself on its way for four initialisations: two minutes for one of 30 s, and `fleet up`, which promises
that every model is on offer, waited too. It also counted such a host among the dozen that it starts at once, so a large fleet
waited several times over. Offering a model before its probe was weighed and dropped: one that does not repeat itself would be
accepted for a while, and runs would be planned without knowing its cost or whether it restores. Restoring into an instance that has
already stepped would save one life, but hides state that was never saved. Now, once a call has taken a second, the other three
instances are started in processes of their own, initialise, and wait for their pass. If any then fails to start, as with a single
licence, they go in turn as before. A host whose processes all sleep no longer counts against the dozen.

The probe also tries scouts, during steps that it takes anyway, as another instance would cost another initialisation. Its verdict
is shown but binds no run. Making it binding was tried first: the status then blamed the supplier, and a model that reads files
only with its default parameters would have lost scouts that it can have.

## From a file to an offer

`NAME.fmu` in the folder is `SUPPLIER/NAME` to customers. The agent offers a new file within seconds, once it has
**probed** it. A probe starts the model up to five times, or more if it has trouble. Slow starts run side by side, if the memory allows and the model has no [seats](../docs/supplier.md#seats).
A [broken file](../docs/fmus.md) is named in the log, `status` and `check`, and its previous version goes on. A file that is replaced or removed before its probe ends is never offered.

A replaced or removed build stays on offer while an unfinished run pins it, and for `keep_replaced_s` after that. To withdraw a model at once,
set its `customers = []`.

Each open build is copied to the [vault](../docs/snapshots.md#what-a-host-trusts), so that a new or emptied host can take its runs over. A host fetches
only pinned builds, of models in its own folder.
