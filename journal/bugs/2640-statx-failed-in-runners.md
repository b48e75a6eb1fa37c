# 2640: `statx` failed in runners (fixed)

**How it showed.** A contained model that called `syscall(SYS_statx, ...)` got 0 for a file's size, and `convoy reference` said that it does not repeat itself. Found by a review.

**Cause.** The filter answered `ENOSYS`, counting on libc's fallback to `fstatat`. A model that makes the call itself need have none.

**Fix.** libc's `statx` and `syscall` both answer from `fstatat`. A model's own `syscall` instruction makes it open.

**Cost.** Such a model has no images. One that calls `statx` after being restored from an earlier release's image replays.

**Test.** `test_statx_works_through_libc_and_makes_a_model_open_otherwise`.
