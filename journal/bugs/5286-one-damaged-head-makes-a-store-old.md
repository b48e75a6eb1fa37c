# 5286: One damaged head of an ended run makes a whole store count as old

**Who found it.** A tester (a model) of the operator's tools. It was in no release.

**How it shows.** One broker has a flipped bit in an ended run's head, and a second has one in another run's, or an emptied disk. All three halt as `data lost`, though every log has two sound copies. No row is wrong.

**Cause.** A start no longer reads shelved heads, so the damage lies unseen. One broker's refill makes the others read all theirs, and `Disk.head` then has the whole store opened as damaged. Two brokers are forgetful at once.

**Fix.** None yet. A damaged shelved head should cost only that replica, which a peer can give.

**Test.** `test_a_damaged_head_of_an_ended_log_spoils_no_other` is expected to fail.
