"""What users are told while the brokers have lost saved data, and the wait that keeps them from old data."""

from convoy.broker.tasks import Tasks
from convoy.log.logs import Logs
from convoy.log.model import DIRECTORY

DIALLING_S = 2.5  # after a broker's start, every host that is up has dialled it and shown its receipts
_SEARCHING_S = 3.0  # and then a saved record that it lacks has been fetched, or found to be lost
_COUNTING_S = 4.0  # a merge takes a second or two, unless a broker that it needs is down
_POLL_S = 0.05


def explanation(logs: Logs) -> str:
    return (
        f"the brokers have halted, because saved data may be missing: {logs.losses[0]}. "
        "An operator must restore it or accept the loss; `convoy broker override` says more"
    )


def statement(logs: Logs) -> str:
    """For the operator who is about to accept the loss."""
    return "\n".join(
        [
            "The brokers have halted, because saved data may be missing:",
            *(f"- {evidence}" for evidence in logs.losses),
            "If newer disks exist, start the brokers on those first. Each log goes on from the best copy.",
            "Runs may lose saved steps, which are computed again. Newer batches may be gone, and "
            "cancellations, deletions, enrolments, revocations and settings undone: check and repeat them.",
        ]
    )


async def counted(logs: Logs, tasks: Tasks) -> None:
    """Waits for the brokers to find all that is missing, so that one override covers it."""
    deadline_s = tasks.now_s + _COUNTING_S
    while logs.losses and logs.is_counting_losses and tasks.now_s < deadline_s:
        await tasks.sleep(_POLL_S)


class Probation:
    """After a start with a disk that may be old, answers wait until the hosts could have said that it is."""

    def __init__(self, logs: Logs, tasks: Tasks) -> None:
        self._logs = logs
        self._tasks = tasks
        doubtful = not logs.proven and logs.saved_index(DIRECTORY) > 0
        self._dialled_s = tasks.now_s + DIALLING_S if doubtful else -_SEARCHING_S

    async def over(self) -> None:
        logs, tasks = self._logs, self._tasks
        while not logs.losses and tasks.now_s < self._dialled_s + _SEARCHING_S * logs.is_behind(DIRECTORY):
            await tasks.sleep(_POLL_S)
