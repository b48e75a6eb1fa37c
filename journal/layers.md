# Layers of a scenario

A run's scenario is a base, any variants, `--set` and a sweep's case, laid over each other. Testers found wrong inputs, a false "passed", and nine ways to write a setting that did nothing (bugs 5200 to 5213).
Layers were merged by spelling, and nothing knew which layer had written a key.

## Options

| Option | Why, or why not |
| --- | --- |
| Send all layers to the broker, and merge them there, by variable. | Only this sees aliases. But it changes the protocol and the digests of stored batches, and the broker has no files, so it cannot judge a `range`. |
| Make each case of a sweep one more layer of the TOML document. | One path for all. But each of 100,000 cases would copy and convert the whole document, where today they share all but their parameters. Not measured. |
| Drop a `range` or a `factor` when its file changes. | It guesses. A factor is usually still right, and dropping it would change inputs in silence. |
| **Keep each layer, with the keys that it gave.** | Chosen. |

## The rules

- `overlay` brings keys to one spelling. A change drops what describes the same thing: an array's elements, or a tuning.
- `inherited` asks in which layer a key was written. A `range` is held against that layer's file, and a factor or a plain limit against that layer's unit. Giving the key again is the remedy.
- `reach` refuses what the last layer or a sweep sets, if it reaches no run. It compares merged values, so restating one stays allowed.
- Where 0.7.0 had one reading and a user may have meant another, the file is refused. No file gets another meaning, unless the old one ignored what it said.

Wrong guesses: an inline table in `--set` was first to be merged, as in a variant. That would have changed a command's meaning in silence. And a `--set` was to be refused for any file in which it reaches nothing, though it may serve the batch's other files.

A unit is recorded for a signal, and not for each use of it. So if one use is inherited and in doubt, the refusal may name another that was given again.

## The test

`tests/scenario/read/test_layers_agree.py` makes 320 seeded chains of variants, `--set` and sweeps. They change parameters, arrays and their sizes, constants, tables, tunings, patterns, events, sums, expressions, locals, `[coupling]` and `start_from`.
A model of plain values writes the whole file, and says where a refusal is due. The plans must be equal, alone and in a batch. All eight seeds fail on the earlier code.
