# A customer's own models

## The problem

An engineer who wanted their own controller in the loop had to become a supplier: an invitation from the operator, a daemon, a policy file,
and an audit log to read for each Python error. The goal was `model = "./controller.fmu"`, with `submit --wait` doing the rest, and the file staying where it is.

Running the model is not the hard part, as the host agent does that. The hard part is that a host is trusted in ways that a customer is not.

## Who the host is

| Option | Why not, or why |
| --- | --- |
| Step the model in the client, through new requests | A second way to place, recover and compute twice. Not built. |
| The broker signs a short-lived host certificate | It outlives its person's revocation unless a second mechanism follows that, and every wait would write an enrolment to the directory. Not built. |
| A supplier named like the company | A company may be both, and a customer could then replace its real models. |
| One supplier for each company, outside the names that companies can have | A colleague's runs would land on my laptop, and I could forge their rows. |
| One for each submission | A resubmission with the same `--key` would differ, and brokers' tables by supplier would grow without end. |
| **One for each person, `PERSON@COMPANY`, derived from the certificate** | Chosen. The proof has one more field, a tag for the process. Revoking the person closes the link by the code that was there. |

The host's name has a random tag, so that two terminals, or two CI jobs with one credential, do not push each other off the brokers.
The price is that a returning customer is a new host with an empty disk, which replays from step 0.

## What a host gets, and a customer must not

I listed every message from and to a host, and every reader of a broker's table of hosts. The first four were expected. The last three came only from that reading.

| A supplier's host | A customer's |
| --- | --- |
| Says who may use its models | The link is closed unless the model is open to its own company alone. A submission by a colleague is refused. |
| Has its models, terms and seats recorded in the directory | Nothing is recorded. A model is known while its link is up, and the host is forgotten a second after it has neither link nor copies. |
| May leave, and ask for a run's saved inputs | Those messages are dropped. |
| May have scouts | Never. A scout is sent guesses, which are made from the linear models of the other suppliers' units, and no row shows those. |
| Gets receipts, and its being heard tells a lone broker that nothing was restored | It gets none, as they show the lengths of other companies' logs. So it cannot vouch either. |
| Counts towards a broker's reach, and new runs go to the brokers that reach most | Not counted. One customer who dialled a single broker would have drawn every company's runs to it. |
| Its round trips tell whether a broker is slow | Not measured, as the host states them itself. |

Two things remain that rows do not show. The host sees its inputs during the exchange of initial values, of which only the last is row 0, and it sees them before two copies have agreed.
Both are published outputs of models that the customer may run on any inputs. And a stalled run keeps its suppliers' seats, as a slow one would.

Having no scouts is the real cost: a loop through the controller takes a round trip to the customer for each lag, and cannot have `[coupling]`.

## Which file

A path in the plan would let a broker name any file, and would tell it the customer's folders. A bare name would let an edit change a run under way.
So the client copies the file into its cache as `NAME-HASH.fmu`, and that is the model's name. This settles four things at once:

- An edit between two submissions is another model, and the first batch can still be hosted again.
- Two files of one name can be in one sweep.
- `status --wait` needs only the model names in a status, and not 100,000 plans.
- A broker can choose only among copies of files that this person has named for this cluster.

Brokers know such a model only through their own links. One that the host has not reached yet answers "unavailable" and not "unknown", so the client tries another.
The same answer goes to any other company, so it does not tell whether the model exists.

## Rows are still computed twice

Both copies run on the customer's machine, by the rule for a supplier with one host, and status says so. A test gives a controller random numbers, and its run fails at the first row that differs.
Both copies also print. A line is shown by the copy that gets to it first, by counting lines.

## Wrong guesses

- I expected PythonFMU to log a traceback. It logs only `'division by zero'`. With logging on, the methods that it calls are now wrapped, so `convoy host replay` shows tracebacks too.
  An error at import still has no line number.
- A controller with a missing import did not fail. It stalled, for the ten minutes that a master gives a model that may only lack a licence. An own model can reach no licence server, so it gets no such patience.
- `results --inputs` needs the interface, which brokers forget. The client now hosts its copy for a moment. The dashboard cannot, and refuses.

## What it costs

A plant at a supplier 1 ms away, and one small C controller, either at a second supplier with one host or named by its path. Three brokers, all hosts and the client shared two cores.
Each time is of the whole command, in seconds. The two were run alternately with new parameters, and every pair of results had the same digest.

| Command | At a supplier | By its path |
| --- | --- | --- |
| `submit --wait`, a loop of 10 steps | 1.1, 0.9, 0.5 | 2.8, 2.3, 2.5 |
| A chain of 180,000 steps | 1.1, 1.0, 1.0 | 3.0, 2.8, 2.9 |
| A loop of 2,000 steps | 3.3, 3.4, 3.5 | 5.5, 5.5, 6.0 |
| A sweep of 100 runs | 11.5, 12.5, 8.4 | 13.0, 14.4, 8.8 |
| `check` of 100,000 runs, once | 17.3 | 20.1 |

So it adds about 2 s to a command, whatever its size, in which the agent starts, probes the model and stops. Keeping probes between commands would save a part of that, but the agent would then hold builds that the command did not name.
