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
