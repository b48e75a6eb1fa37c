"""Messages between a host and a broker that concern the host as a whole."""

from msgspec import Struct

from convoy.scenario.interface import Interface


class Message(Struct, tag=True, array_like=True, gc=False):
    """The base of all that hosts and brokers send each other."""


class Offered(Struct):
    """A model version that a host can run, with its cost there."""

    interface: Interface
    step_cost_s: float
    memory_bytes: int
    current: bool = True  # False: its owner has replaced it, and only runs that pin it may use it
    seats: int | None = None  # the most instances that this host will run


class Offer(Message):
    """Host to broker: first on every connection, and again when its models change."""

    models: list[Offered]
    cores: float
    memory_bytes: int


class Load(Message):
    """Host to broker: its heartbeat."""

    echo_s: float  # the last Pulse's `sent_s`, plus the time that the host has held it
    reserved_cores: float = 0.0
    reserved_bytes: int = 0
    busy_cores: float = 0.0
    slowdown: float = 1.0  # how many times more CPU time the same work takes than it did at best
    lag_s: float = 0.0  # how much longer a worker takes to answer than it would on this host at its best
    units: int = 0
    draining: bool = False
    step_cpu_s: float = 0.0
    scout_cpu_s: float = 0.0


class Pulse(Message):
    """Broker to host: its heartbeat."""

    sent_s: float


class Brokers(Message):
    """Broker to host: whom to dial. The list with the highest `version` counts."""

    version: int
    addresses: dict[str, str]  # name: "host:port"
