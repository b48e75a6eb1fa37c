# 2429: A unit in a data validation's prompt is not read (open)

**How it shows.** A workbook whose heading `time` had the prompt "in minutes" was read with nothing said. Found by a review of the documents of 7361b0ec (K50).

**Cause.** Notes and sheets' names are searched for units, but prompts are not ([683](683-a-unit-in-a-tab-or-within-a-note.md)).

**No fix was tried.** A prompt could count as a note on each cell of its range.

**Test, expected to fail.** `test_a_unit_in_the_prompt_of_the_times_heading_is_not_ignored`.
