# 9. Written-off brokers accepted a batch

## How it showed

Two of three brokers were written off, and later started by themselves while the survivor was out of their reach. A client that had been idle submitted
to them, got exit status 0, and the batch then did not exist. The hosts knew of the override, and were dialling those very brokers.
Found by the directed tests of 0.4.0.

## Cause

A party that knew hung up without a word, and a name from a host could not have been believed anyway. A broker with a witness served at once.

## Fix

Brokers sign a notice for each name. Whoever has one hands it over in place of its proof, and the broker keeps it for good. A notice from a signer
that is itself written off counts for nothing. Names that 0.4.0 stored still bind, and get their notice at the next contact.

That alone was not enough: once the operator has removed the old brokers, hosts no longer dial them. So a broker that starts, wakes or was alone
[is in doubt](../doubt.md) until it has heard every broker, a broker that is not in doubt, or most hosts.

## Cost

With a majority restarted, a third broker down and most hosts down too, customers wait for the hosts or an operator. With the hosts up, 1.25 to 2 s.

## Tests

`test_written_off_brokers_that_start_again_accept_no_batch` in `tests/promises/test_restores.py`, and `tests/wire/trust/test_write_offs.py`.

## What failed on the way

With one notice to a frame, a lost broker's own notice closed the link before the others had been read. Its own now goes last.
A timer for brokers that have a witness was dropped on paper, for the case of hosts that no longer dial.
