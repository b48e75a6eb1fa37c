# 5450: A bad page among ended runs' heads lies unseen, and can halt a cluster (open)

**Found** by a tester of the last fixes. It is what the fix of 5286 left.

**How it shows.** With 800 ended runs, one broker has a zeroed page in the table `heads`. It restarts and says `up`. When a second is refilled, or has a bad page too, all three halt as `data lost`. That showed in 3 of 4 tries.

**Cause.** A start reads no shelved head. When one is read at last, SQLite answers "malformed", and `Disk._query` notes damage of the whole store before the spare is tried.

**Fix.** None yet. A start could walk that table before it says `up`.

**Test.** `test_a_zeroed_page_of_heads_is_seen_at_a_start_or_costs_nothing`, which is expected to fail. It shows one store, and not the halt.
