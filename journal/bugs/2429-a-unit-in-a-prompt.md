# 2429: A unit in a data validation's prompt is not read

**How it shows.** A workbook whose heading `time` had the prompt "in minutes" was read with nothing said. Found by a review of the documents of 7361b0ec (K50).

**Cause.** Notes and sheets' names are searched for units, but prompts are not ([683](683-a-unit-in-a-tab-or-within-a-note.md)).

**Fix.** A prompt and its title count as notes.

**Cost.** One more pass over the sheet, and a `time_unit` line where a prompt names a unit of time beside a plain `time`.

**Test.** `test_a_unit_in_the_prompt_of_the_times_heading_is_not_ignored`.
