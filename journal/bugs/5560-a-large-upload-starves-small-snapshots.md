# 5560: A large upload starved the small snapshots

**Found** in tracing why `bench crowded --large 4` recovers so slowly.

**How it showed.** At step 50,000, 58 of a dead host's 100 copies had no image, and most others only their first. The median run saved nothing for 33 s, though only four had large states.

**Cause.** A host had two shares of the link, with weights of 8 for large snapshots and 1 for small ones. While two hosts each sent 50 MB states, which takes three minutes, each had 132 kB/s for a hundred small groups.

**Fix.** While a host uploads a large state, its small ones use that share too, and wait for one chunk at most. The large one gets what they leave. The median was then 14 s.

**Cost.** A first large upload takes longer by the small ones' bytes.

**Test.** `test_they_go_first_within_the_large_ones_share` and `test_a_small_upload_waits_for_one_chunk_at_most`.
