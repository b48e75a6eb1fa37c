# 3060: Completing a receive took bytes from another socket (fixed)

**How it showed.** A model's thread had half a message in `recv` with `MSG_WAITALL`. The step closed that socket and opened another, from which the thread took four bytes. The run finished with a wrong row, with no fault. It was never released. Found by a tester of the fixes of 2800 to 2810.

**Cause.** The attempt at 2809 went on by the descriptor's number, with no evidence of a pause.

**Fix.** Transfers are no longer completed, which reopens [2809](2809-a-pause-cut-a-transfer-short.md).

**Test.** `test_a_short_receive_takes_nothing_from_the_next_socket_of_its_number`.
