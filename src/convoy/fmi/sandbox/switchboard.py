"""What `fmi.run.group` still calls of the watch on ports. Each instance now has a network of its own."""


def join(models: object, unit: str) -> None:
    pass


def has_rival_for(address: str, unit: str) -> bool:
    return False
