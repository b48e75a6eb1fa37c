# 3500: A site that is restored whole halts all brokers

**State.** Fixed.

**Who found it.** A tester (a model) of the fix of bug 3191, at 6160fcc4.

**How it shows.** The founders' site comes back on backups from before two other sites were added, with only the `.pem` files left in its `credentials`. All five brokers halt for a loss, though the other sites are up and hold everything. No link is cut, so it is not bug 760. Four of four fleets halted, on a crowded machine. One that kept its `credentials` served. No wrong answer was seen.

**Cause.** The founders refuse the added brokers' calls for 3 s, as those may be copies (`StartupCheck.puts_off_caller`). `await_caller` only prolonged the merge's listening. That did not hold back `Losses.poll`, so a host's receipt starts a search among the founders alone. In the traced run they halted 0.8 s after the first refusal, and 2.2 s before the first link. Halts whose only evidence is "came back with empty or old data" took a second path, which shows in simulation when the hosts dial late. By reading: with no count of commits in `credentials`, the founders do not know that their disks are old. They stop listening once they have heard each other, and elect a master, whose epoch can outrank the other sites' copies.

**Fix.** A broker with data that nobody has vouched for neither stands for election nor searches for lost records until 2 s after its start, and after the last caller that it put off. The start counts, as the first call can take a second. Hosts vouch only half a second later, so that the search comes first.

**Cost.** After most brokers' machines have restarted, they serve 2.5 s after their start at the earliest, where it was 1.25 s after the hosts had dialled. A loss that only a receipt shows is noted up to 2 s later, or 5 s if callers are put off. Sites that do not call within 2 s count as cut off, which is bug 760.

**Tests.** `test_a_site_on_early_backups_notes_no_loss_while_it_puts_off_the_others_calls` failed in all 12 cases before the fix, with both kinds of evidence. `test_but_it_halts_if_those_never_call_again` shows that a real loss still halts. Two real fleets, one with restored `credentials` and one with only the `.pem` files, halted before the fix and served after it.
