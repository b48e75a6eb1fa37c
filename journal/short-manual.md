# A short manual, and the size of the source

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

## The source

It has about 80,500 lines of Python, for an aim of 70,000. We hoped for dead or repeated code, and found neither. Every name that `vulture` reports is a command, a callback, public, or read by C or the dashboard's scripts.
What was added since 0.5.0 repeats no more than a dozen lines in one place. So only dropping or moving a whole mechanism will reach the aim.
