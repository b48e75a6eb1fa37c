# A short manual

**Problem.** The manual had 41,700 words (`cat docs/*.md | wc -w`), for an aim of 30,000. Each fix had added its exception to a page, so a rule that everyone needs stood between two that nobody meets.

| Option | Result |
| --- | --- |
| Tighten every sentence | Not tried. Many were riddles already. |
| Delete the rare cases | They still hold, and someone who meets one needs it written down. |
| Keep what a reader can rely on and must do, and move the rest to the journal's page on it | Chosen: about 29,300 words. The moved text stands as it was, mostly under headings that end in "in full". |

**What went wrong.** The first pass dropped the sentence behind a dozen [promises](promise-list.md), which read like mechanism: that a damaged model file is unpacked again, for one. Reading that list against the new pages brought them back.
It also replaced the list of known units by "the usual prefixes", which is false, as `MA` is not known. A comparison with every command's options and every configuration's keys found a few that had never been documented.

**A second pass** began at 31,250 words, after archives, keys, plain HTTP, Wine and shares. Little was said twice within the manual. What could go was said elsewhere: tables of options that `--help` gives,
and a digest of [the checker's rules](checking-the-promises.md#the-rules). About a third of the gain came from small tables that became lists, as `wc` counts a table's bars.
It also showed that an old table of keys had taken the place of the only example of an event. No test reads that page's examples.

**A third pass** began at 30,300 words, and read each page as a new user would. The worst riddles were table rows that stood for two keys, with two meanings around a semicolon, and pronouns far from their nouns.
Splitting those cost words. They came from sentences that only said what a command itself prints, and from these details, which still hold:

- Moves use images too, and a second computation uses only its own. When a second copy serves as the audit, the restored copy becomes the second. The vault's objects are compressed with zstd, and named by hashes.
- `host replay` leaves inputs at their start values if the run never began, and leaves out the failed step if an input has no delay. `host usage` gives a group's units equal shares.
- Runs still try the scouts of a model that is listed as having none, as their parameters may make the difference.
- The dashboard's process exits after 10 idle minutes, and a page dims when an answer is 3 s overdue. Its tests run in Chromium, and Firefox has been tried.
- While histories have parted, each side lists the other's brokers as `down`.

**A fourth pass** began at 36,900 words, for an aim of 28,000, and ended near 26,600. Tightening had made riddles before, so this one removed whole subjects:

| What left the manual | Where it is |
| --- | --- |
| Figures from before two copies, about 1,300 words | [The journal](figures/before-0.7.0.md) |
| Formats of blocks, archives, the store and `faults.csv`; the rules of `tune`; the rig, the simulators, and paths through the code | Docstrings beside that code, which the pages name |
| Each option, metric and field of a status | `--help`, the metrics' help texts and `RunStatus` |
| Known issues that repeated a page, with their reasons | One link each |
| Lists of what is refused, where the refusal names the line and the remedy | The refusals |

Again the first draft dropped small [promises](promise-list.md), such as that a cancelled waiting run ends at once, and again that list brought them back. These details left too. The code still enforces each:

- A batch's name has letters, digits, `_`, `.` and `-`, and is not `last`, `previous` or like an id. A run's name cannot hold `/` or `\`, start with a dot or a space, or look like a formula. One of over 180 bytes gets a hash in its file's name.
- A run that a closed model stalls waits over 5 minutes if it also lacks a seat, or if the only host that closed the model is away. One that has not begun gives up its seats after 5 s of stalling. A customer that has reached `instances` holds up no other.
- A run whose model no probe has started waits without limit if the failing call has worked before: in a rerun's original or, for instantiation, in an earlier run on that broker.
- A second computation may use another platform once the run's own is gone, and stalls if that gives other rows. A host probes a model again when one of its libraries changes.
- A connection has 64 open requests, of which 8 are worked on. A request may have 8 MiB besides its scenarios, and a host's message about 224 MiB once decoded. A broker reads hosts only as fast as it works once 256 MiB of their messages wait.
- A broker reserves 128 MiB of its disk for deletions, and needs about 100 MB free to be `up`. A slow one leads no runs until it has been sound for 20 s. A site's brokers stop getting its nearest runs at 8 more than twice the others'.
- The dashboard's process has up to 378 MiB of caches. Of a large batch it lists 2,000 runs under way, 3,000 that passed and 3,000 others. Its cookie is `HttpOnly`, `Secure` and `SameSite=Strict`.
- The audit log has each unit's first 8 different warnings. A copy's CPU is noted every 2 s in `HOST.running.json`. The host also drains itself when 10,000 entries wait.
- A state of over 512 KiB is uploaded as its changes. Scouts are switched off below a gain of 1.4, or after three rounds in a row that break their seal.
- An MDF formula may use arithmetic, comparisons, bit operations and functions, but not `^`. A conversion's table of points must rise or fall throughout. J1939's codes are left out if the database's range excludes them.
