"""Chooses the way by which each message reaches a worker: its pipe, or its runner's mailbox.

A step through the pipe wakes the worker's thread twice, and runs Python there and in the agent. So while a
contained copy gets nothing but small blocks, its runner *attends* a mailbox, which it shares with the agent.
Any other message recalls the runner, and waits until the worker has caught up with its steps.
See journal/convoys.md.
"""

from collections.abc import Callable
from contextlib import suppress

from convoy.fmi._native import MAILBOX_BYTES
from convoy.host._native import Mailbox
from convoy.host.base.worker_messages import Attend, FromWorker, Left, ToWorker
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import GroupSpec
from convoy.wire.messages.stepping import Inputs, Outputs

_PAYING_BLOCKS = 4  # a mailbox that takes fewer costs more than it saves...
_LONGEST_REST = 1024  # ...and then stays shut for twice as many as the last time, up to this


class Post:
    """All the messages between the agent and one worker pass through it, and stay in order."""

    def __init__(self, write: Callable[[ToWorker], None]) -> None:
        self.mailbox: Mailbox | None = None
        self._write = write
        self._make: Callable[[], Mailbox] | None = None
        self._most_steps = 0  # of a block for which a mailbox is opened
        self._asked_step = 0  # the last that the pipe's last message asked for, until that is answered...
        self._answer: Outputs | None = None  # ...by this, so that the worker is idle
        self._attended_from: Inputs | None = None  # the first block, while the runner attends
        self._held: list[ToWorker] | None = None  # from a recall until the runner has left
        self._rest, self._next_rest = _PAYING_BLOCKS, 1  # in blocks

    def allow_mailbox(self, spec: GroupSpec, make: Callable[[], Mailbox]) -> None:
        row_bytes = max(spec.input_cells + spec.output_cells, 1) * CELL_BYTES
        self._make, self._most_steps = make, MAILBOX_BYTES // row_bytes // _PAYING_BLOCKS

    @property
    def owes_rows(self) -> bool:
        return bool(self._asked_step or (self.mailbox and self.mailbox.unanswered))

    def send(self, message: ToWorker) -> None:
        if self._held is not None:
            self._held.append(message)
        elif self._attended_from and self.mailbox:
            if not self.mailbox.put(message):
                self.mailbox.recall()
                self._held = [message]
        elif type(message) is Inputs and self._opens_with(message):
            self._attended_from, self._answer = message, None
            self._write(Attend())
        else:
            self._asked_step = message.first_step + message.count - 1 if type(message) is Inputs else 0
            self._answer = None
            self._write(message)

    def _opens_with(self, inputs: Inputs) -> bool:
        if not (self._make and self._answer and inputs.count <= self._most_steps):
            return False
        if self._rest:
            self._rest -= 1
            return False
        with suppress(OSError):
            self.mailbox = self.mailbox or self._make()
            self.mailbox.open(self._answer)
            if self.mailbox.put(inputs):
                return True
            self.mailbox.recall()
        return False

    def hear(self, messages: list[FromWorker]) -> list[FromWorker]:
        """Gives what the worker has said, after any rows that its runner had left in the mailbox."""
        for at, message in enumerate(messages):
            if type(message) is Left:
                return [*messages[:at], *self._note_left(message), *messages[at + 1 :]]
            if type(message) is Outputs and message.first_step + message.count - 1 == self._asked_step:
                self._asked_step, self._answer = 0, message
        return messages

    def _note_left(self, left: Left) -> list[Outputs]:
        assert self.mailbox and self._attended_from
        rows, unanswered, began = self.mailbox.take(), self.mailbox.close(), self._attended_from
        if left.step + 1 - began.first_step >= _PAYING_BLOCKS * began.count:
            self._next_rest = 1
        else:
            self._rest, self._next_rest = self._next_rest, min(2 * self._next_rest, _LONGEST_REST)
        held, self._held, self._attended_from = self._held or [], None, None
        for message in *(each for each in unanswered if each.first_step + each.count > left.step + 1), *held:
            self.send(message)
        return rows

    def close(self) -> None:
        """So that the worker sees its pipe close."""
        if self.mailbox:
            self.mailbox.recall()
            self.mailbox.outbox = None
