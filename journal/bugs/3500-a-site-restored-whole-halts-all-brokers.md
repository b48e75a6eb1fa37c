# 3500: A site that is restored whole halts all brokers

**State.** Open. No fix was tried.

**Who found it.** A tester (a model) of the fix of bug 3191, at 6160fcc4.

**How it shows.** The founders' site comes back on backups from before two other sites were added, with only the `.pem` files left in its `credentials`. All five brokers halt for a loss, though the other sites are up and hold everything. No link is cut, so it is not bug 760. Four of four fleets halted, on a crowded machine. One that kept its `credentials` served. No wrong answer was seen.

**Cause, from logs and reading.** The founders refuse the added brokers' calls for 3 s, as those may be copies (`StartupCheck.puts_off_caller`). `await_caller` only prolongs the merge's listening. Only `awaits_later_copies` holds back `Losses.poll`, so a host's receipt starts a search among the founders alone. In the traced run they halted 0.8 s after the first refusal, and 2.2 s before the first link. Halts whose only evidence is "came back with empty or old data" take a second path, which was not traced.

**Test.** `test_a_site_on_early_backups_notes_no_loss_while_it_puts_off_the_others_calls` is expected to fail. Simulated calls are not screened, so it cuts the links for as long as all founders put callers off. They note the loss after 0.4 to 1.05 s of those 3 s. It covers neither the second path nor the part that `credentials` plays.
