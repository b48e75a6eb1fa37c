"""The errors that reach people. Each text says what was wrong, where, and what to do."""

DAMAGED = "it may be cut short, damaged, encrypted or of another kind; save or copy it again"


class ConvoyError(Exception):
    """Something that a person can act on, shown without a traceback."""

    exit_status = 1


class Refused(ConvoyError):
    """The input was refused, and nothing changed."""

    exit_status = 2


class Unavailable(ConvoyError):
    """The cluster did not answer in time. Asking again is safe."""
