# 5332: A program's refused `fallocate` changes both copies (open)

**Found** by a tester of suppliers' hosts.

**How it shows.** A model runs a program that asks for 100 MiB of a disk with 90, and takes a coarser method if that fails. The run finishes with 749.5 for 1,000, and no note.

**Cause.** The call is refused at once, so the disk never fills, and a model's programs are not watched. Both copies meet the same disk.

**Fix.** None yet. Keeping an open model's copies off one disk would help only if the other has room.

**Test.** `test_no_row_follows_a_programs_refused_request_for_disk`, which is expected to fail.
