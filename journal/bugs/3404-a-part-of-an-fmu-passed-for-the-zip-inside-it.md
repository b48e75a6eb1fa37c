# 3404: A half-copied FMU passed for the ZIP inside it

**Who found it.** A tester (a model) of the fix of bug 2742, by reading. The test showed that it was worse.

**How it showed.** The file ended soon after a ZIP that it holds uncompressed. The fragment was named as a build, as in 2742. If the inner ZIP was an FMU, the host offered that model under the outer one's name.

**Cause.** `zipfile` looks for an end record in the last 64 KiB, and passes over whatever precedes that ZIP.

**Fix.** A file that begins with a ZIP entry which its directory does not list is unreadable, for unpacking and for naming a build alike.

**Cost.** An FMU whose first entry was unlisted by an edit in place must be packed again. Other leading bytes, such as a self-extractor's, still pass.

**Test.** `test_a_part_of_an_fmu_does_not_pass_for_the_zip_inside_it`.
