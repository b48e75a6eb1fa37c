"""What a worker owes its agent. How long it takes shows the host's load, and never answering shows a hang."""

from convoy.host.base.worker_messages import Broke, FromWorker, Housed, Initialised, ToWorker, WarningText
from convoy.host.load.host_load import Meter
from convoy.wire.messages.stepping import Attach, Exchange, Guess, Inputs, Kept, Outputs


class PendingReplies:
    """The answers that one worker has yet to give."""

    def __init__(self, meter: Meter) -> None:
        self._meter = meter
        self._since_s: float | None = None  # it has owed an answer ever since
        self._last_step = 0  # of the inputs that it has been given in this turn
        self._behind = False  # its last answer left some of them unused
        self._broke = False  # its model has failed, so it takes no more steps
        self._silent_s = 0.0

    @property
    def owed(self) -> bool:
        return self._since_s is not None

    def note_sent(self, message: ToWorker, now_s: float) -> None:
        """Call it for each message that has an answer."""
        if self._broke and type(message) in (Inputs, Guess, Exchange):
            return
        if type(message) is Inputs:
            self._last_step = message.first_step + message.count - 1
        elif type(message) is Attach:
            self._last_step, self._behind = 0, False
        if self._since_s is None:
            self._since_s = now_s

    def note_answers(self, messages: list[FromWorker], cpu_s: float, now_s: float) -> None:
        """Meters answers that took `cpu_s`, or how long a worker that never lacked work lacked a core."""
        if (
            not cpu_s
            and messages
            and all(type(each) in (Housed, Initialised, Kept, WarningText) for each in messages)
        ):
            return  # nobody asked for those
        if cpu_s and self._since_s is not None:
            if self._behind:
                self._meter.starved_s += max(now_s - self._since_s - cpu_s, 0.0)
            else:
                self._meter.note_answer(now_s - self._since_s, cpu_s)
        for message in messages:
            if type(message) is Outputs and message.first_step + message.count > self._last_step:
                self._last_step = 0
            elif type(message) is Broke:
                self._last_step, self._broke = 0, True
        self._behind = self._last_step > 0
        self._since_s, self._silent_s = now_s if self._behind else None, 0.0

    def excuse(self, now_s: float) -> None:
        """The time until now is not the worker's doing."""
        if self.owed:
            self._since_s = now_s

    def silent_s(self, elapsed_s: float, is_silent: bool) -> float:
        """Call it at each tick. Gives how long the worker has been idle while it owed an answer."""
        self._silent_s = self._silent_s + elapsed_s if is_silent else 0.0
        return self._silent_s
