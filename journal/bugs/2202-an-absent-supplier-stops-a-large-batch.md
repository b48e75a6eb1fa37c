# 2202: An absent supplier stops a large batch's runs that do not use it

Found by a tester of the promises. One in ten of 1,200 runs used a supplier whose host was down. 618 of the others stayed queued beside an idle host, until it was back.

**Cause.** Runs were admitted strictly in their order, and those that lacked a host filled their batch's short queue. So did runs that lacked one model's hosts or seats.

**Fix.** Masters say which supplier or model each queued run lacks. Such runs fill only the queue for that need, as in [2058](2058-runs-stay-queued-beside-an-idle-host.md).
Admission passes over the waiting runs that have a need whose queue is full. A waiting run's note names only its own absent suppliers.

| Not built | Why |
| --- | --- |
| Not counting the stalled runs at all | Every run that needs the supplier would get a log. |
| Passing over a need as soon as one run lacks it | One run that is bound to a lost platform would stop all others of its model. |
| A queue for each set of models | A batch over many variants has thousands of sets, and so of queues. |

**Cost.** The directory's master keeps 8 bytes for each run of an unended large batch. A batch's runs can start out of order. Two builds of one model in a batch share a queue, as the directory knows only each waiting run's models.

**Tests.** Those marked with this number in `tests/broker/admission/test_admission.py`.
