# 3227: A licence outage, or a closed model in a loop, stopped a large batch's other runs

Found by a tester of the fix of [2202](2202-an-absent-supplier-stops-a-large-batch.md). A batch had 700 runs that needed the troubled model, and then 30 that did not. None of those was admitted in 120 s.

| Trouble | Cause | Fix |
| --- | --- | --- |
| A supplier's hosts were full, of starts that lacked a licence or of another batch's long run. | Runs in line on any hosts filled their batch's queue for every need. | After 5 s in line, a run fills only the queues of the suppliers that it waits for. |
| The closed model was in a loop with the model of the 30. | The master could not tell which of a group's models was closed, and blamed all. | A refusal names the closed models, and only those are blamed. |

**Why 5 s.** A batch whose runs start briskly keeps its one short queue.

**Cost.** A batch may have a queueful of logs for each supplier whose hosts are full. Full hosts still hold up all their supplier's models.

**Tests.** Those with this number in `tests/broker/admission/test_admission.py`.
