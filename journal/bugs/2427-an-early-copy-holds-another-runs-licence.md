# 2427: One run's early copy holds the licence that another run needs (open)

**How it shows.** With `exact_state` and no `seats`, a toy that draws a licence in its fifth step failed its run while another run had an early copy. Without `exact_state` it finished. Found by a review of the documents of 7361b0ec (K51).

**Cause.** Only a run's own early copies end before its error is believed ([242](242-an-early-copy-took-a-licence.md)). A licence that is refused after `Instantiate` looks like any other error, whoever holds it.

**No fix was tried.** Bug 242 rejects ending every run's early copies. Setting `seats` avoids it.

**Test, expected to fail.** `test_an_early_copy_gives_up_its_licence_for_another_run`, whose other case passes.
