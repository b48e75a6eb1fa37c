# 963. Large offers hold up the first submission

**How it showed.** `test_models_that_together_pass_the_limit_of_a_message_are_all_offered` submits just after a host has offered 45 models with 3.8 MB of start values each.
The batch was stored after 16 to 20 s on a quiet machine, and after 26 s on a busy one, where the client gave up at 20 s. Release 0.5.0 took 17 s on both.

**Cause.** The broker spends most of that time in `offers._is_sound`, which tests each start value in Python. Why it now takes longer was not traced; hosts may offer once more since closings are stored.

**Fix.** Testing each type once, as `for kind in set(map(type, starts))` with `issubclass`, gave 5.5 to 6.1 s.

## It came back, as that bounded nothing

**How it showed.** CI failed on the same test now and then, in two ways: the client gave up after 20 s, or `submit` said `unknown model "s/motor44"; no host offers you any` just after `fleet up`.
A review of 7361b0ec with directed tests showed that a check of another supplier's model waited too.

**Causes.**

1. *The unknown model.* A host called itself ready once every broker had sent it a heartbeat. A broker sends its first as the host connects, before it has read any offer.
   So `fleet up` returned while 171 MB were on their way. One model on a slow line shows it every time.
2. *The wait.* Each FMU that the host finished preparing sent the whole offer again, and the broker judged all of it again, ahead of every host's later messages.
3. Every check, submission and list first applied the terms to all models, of any supplier. Every check then copied all that its customer could see to the resolver.
4. The directory and the catalogue had equal copies of each interface, and compared them byte by byte several times a second.

**Fix.** [How offers travel](../offers.md) has the design. A host sends each interface once on a connection, and is ready only when every broker has answered its newest offer.
A broker judges and holds an interface once, within a limit for each supplier. A request decodes only the models that it uses.

**Measured,** once each: 45 such models, and a tiny FMU added every 5 s, ten times, while a customer checks another supplier's scenario. On three cores, which in the second column also ran a full fleet.

| | Before | After |
| --- | --- | --- |
| Sent before the first tiny FMU | 496 MB | 172 MB |
| Sent for each tiny FMU | The whole offer, by the code | 0.07 MB |
| The broker's CPU before the first; its peak memory by then | 20.7 s; 1,105 MiB | 5.6 s; 506 MiB |
| The slowest check | 15.2 s | 6.3 s |

**Cost.** Two messages and one field more in the protocol. Large interfaces take a round trip for each MiB or each model, whichever is more. A customer with over 2 MiB of models has its scenarios read twice.
A host or a broker of 7361b0ec still sends or gets whole offers.

**Tests.** The test above is unchanged. It passed ten times in a row, in 40 to 59 s, on three cores that also ran two other test processes and a fleet or its references.
`tests/host/models/test_large_offers_fleet.py` fails without the fix, with no model listed. `tests/broker/directory/test_large_offers.py` counts bytes, judgements and decoded models.
