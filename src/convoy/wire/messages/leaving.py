"""How a host leaves the cluster."""

from convoy.wire.messages.hosting import Message


class Leave(Message):
    """Host to broker, on a link that offers nothing: forget this host. Answered with Farewell."""


class Farewell(Message):
    """Broker to host: the directory has saved that it has left, unless there is a `problem`."""

    problem: str = ""
