"""What `fmi.run.group` still names of the watch on ports. Nothing raises it."""


class Taken(ValueError):
    """Another instance has an address."""

    address = ""
