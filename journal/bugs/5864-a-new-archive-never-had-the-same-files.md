# 5864: The guide said to wait until a new archive has "the same files", which may be never

**Found** by a tester who followed the guide.

**Cause.** Brokers copy only the files of a batch's present index. The index from before its rows expired stays behind, as do a recovery's notes. Nothing needs them.

**Fix.** The guide says which files to wait for. No code changed, and no command shows the copy's progress.
