# 2400: A pure image lost what the kernel kept, and wrong rows were saved

**How it showed.** A pure model marked half a mapping for huge pages, or set `FD_CLOEXEC` on its output, and depended on that 45,000 steps later. After a death or a pause, 15,001 wrong rows were saved, and then withheld.
Found by a tester (a model) of the fix of 884, on a fleet.

**Cause.** We had written that purity is a list of what is allowed. For the calls that the guard lets pass, it was a list of what is not, and it asked only what a call tells, not what it leaves behind.

**Fix.** It is now a list of the silent calls, each of whose effects an image holds. Any other ends purity, and so do `madvise` other than `MADV_DONTNEED`, and `fcntl` on a standard stream.
A model that imports `mremap` is never pure, as a restore may join two mappings. Should a pure image go wrong all the same, its build again gets no more.

**Cost.** Such models' images are audited.

**What failed.** The first list left out `fchdir`, which our loader calls, and `sigaltstack`, which a scout calls while no guard listens. An image holds the effects of both.

**Tests.** Three more cases of `test_the_class_falls_for_good_and_the_answer_is_true`, and `test_an_image_that_goes_wrong_unseen_by_any_watch_is_its_builds_last`.
The same tester found that 884's test had lost its check that the build is distrusted. That is back. The checker still excuses a pure restore whose class falls later, since no status shows the fall.
