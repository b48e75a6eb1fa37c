"""What an agent and a worker say to each other, besides the messages that the agent passes on."""

import struct
from typing import Any, Generic, TypeVar

import msgspec

from convoy.fmi.package.model import Model
from convoy.scenario.model.plan import GroupSpec
from convoy.wire.messages.hosting import Message
from convoy.wire.messages.stepping import (
    Attach,
    Attached,
    Exchange,
    Failed,
    Guess,
    Inputs,
    Kept,
    Outputs,
    Reading,
    Scouted,
    Start,
)

OUTPUT = "output.log"  # in a worker's folder: all that its models print
TRANSIT = "transit"  # beside the folder of all workers: snapshots on their way to or from the vault

_LENGTH = struct.Struct("<I")
encode = msgspec.msgpack.Encoder().encode
M = TypeVar("M")


class Create(Message):
    """A worker's first message."""

    start: Start
    spec: GroupSpec
    models: list[Model]
    restores: bool  # its turn begins only after a Restore
    run: str = ""
    is_bare: bool = False  # an image follows, so no model is loaded or initialised
    keep_files: dict[int, str] = msgspec.field(default_factory=dict)  # by step, for the states that it keeps


class Restore(Message):
    """Go on from this snapshot."""

    path: str | None  # None: there is no snapshot, so it stays at step 0


class Initialised(Message):
    """The group has left initialisation mode."""

    cpu_s: float  # that loading and initialising took


class Save(Message):
    """Write a snapshot to this file."""

    path: str


class Hold(Message):
    """Take no more steps for now, or go on. It has no answer."""

    is_held: bool


class Attend(Message):
    """Have the runner take steps from its mailbox. Answered with Left. See workers/post.py."""


class Left(Message):
    """The runner attends no more, and has taken the steps up to this one."""

    step: int


class Saved(Message):
    """The answer to `Save`."""

    step: int | None  # None if the file could not be written
    size_bytes: int
    took_s: float
    problem: str = ""  # why it could not


class Broke(Message):
    """A failure, with the words that stay on this host."""

    failed: Failed
    detail: str


class WarningText(Message):
    """What a unit said when it answered Warning. It stays on this host."""

    unit: int  # its place in the group
    step: int
    detail: str


class Housed(Message):
    """The processes in which its models now live."""

    own_bytes: dict[int, int]  # by pid: the memory that each had before it was given any


class Opened(Message):
    """A runner could not go on, and has been ended."""

    reason: str
    is_of_the_watch: bool = False  # as in Lost


ToWorker = Create | Restore | Exchange | Attach | Inputs | Guess | Save | Hold | Attend
FromWorker = (
    Reading
    | Initialised
    | Attached
    | Outputs
    | Scouted
    | Saved
    | Broke
    | Opened
    | WarningText
    | Left
    | Kept
    | Housed
)


def frame(message: Message) -> bytes:
    data = encode(message)
    return _LENGTH.pack(len(data)) + data


class Reader(Generic[M]):
    """Cuts a stream of frames into messages."""

    def __init__(self, decoder: msgspec.msgpack.Decoder[Any]) -> None:
        self._decode = decoder.decode
        self._held = bytearray()

    @property
    def is_empty(self) -> bool:
        """Whether the next byte begins a frame."""
        return not self._held

    def feed(self, data: bytes) -> list[M]:
        if not self._held and len(data) == _LENGTH.size + int.from_bytes(data[: _LENGTH.size], "little"):
            return [self._decode(data[_LENGTH.size :])]  # as most reads are
        held, messages, at = self._held, [], 0
        held += data
        with memoryview(held) as view:
            while (start := at + _LENGTH.size) <= len(held):
                end = start + _LENGTH.unpack_from(held, at)[0]
                if end > len(held):
                    break
                messages.append(self._decode(view[start:end]))
                at = end
        del held[:at]
        return messages
