# 2263: A new master can start a copy again (open)

**Who found it.** The rig. Its judge had been made to allow this, and no longer does. One run of `campaign` 226000 shows it.

**How it shows.** A run changes its master just as a copy starts. Its model is then started three times in place of two. The spare copy is released as a stray. Rows are right, and the run is admitted once.

**Cause.** A master starts a copy while the record of its place is still being saved. The next master knows only what was saved.

**Open.** No fix was tried. Waiting for the record would put an fsync of a majority before every start, recoveries too. Adopting an unknown copy needs hosts to say what each copy was started as.

**Test.** `test_a_master_that_dies_as_it_starts_a_copy_costs_no_further_start` is expected to fail.
