# 5284: A backup from 0.6.0, started elsewhere, takes the real broker's place

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** While the real broker restarted, the copy was listed as `up`, and made the majority for a deletion.

**Cause.** A broker knows a copy by the note of its home, which 0.6.0 did not write. Without one, a copy looks like the real broker at its first start after the upgrade.

**Fix.** A store without a note only listens, and sends a request with a random path to its own address ([5603](5603-moved-brokers-stay-down.md)). It runs once that request arrives, or a peer dials it. A copy elsewhere gets neither. An empty note is an operator's word that this is the home.

Having peers remember who has run with a note would need a new entry, and would not help before the real broker's first start.

**Cost.** One connection at the first start after 0.6.0. If no broker can reach its own address, the operator must make the empty note, as the log says.

**Test.** `test_a_store_from_before_the_notes_runs_only_at_its_address`.
