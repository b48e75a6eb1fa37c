"""All that a customer learns of why a model is not on offer. The details stay with its owner."""

PREPARING, NEEDS_WINE, NO_LIBRARY, UNUSABLE, OTHER = range(5)

_WORDS = {
    PREPARING: "its hosts are still preparing it",
    NEEDS_WINE: "it is built for Windows, and its hosts do not run Wine",
    NO_LIBRARY: "it is not built for its hosts' system",
    UNUSABLE: "its file is not an FMU that Convoy can load",
}


class Unfit(ValueError):
    """An FMU's problem, with one of the reasons above."""

    def __init__(self, problem: str, reason: int) -> None:
        super().__init__(problem)
        self.reason = reason


def explain(model: str, reason: int) -> str:
    words = _WORDS.get(reason, "its hosts could not prepare it")
    return f"{model} is not on offer: {words}; `convoy host status` tells {model.partition('/')[0]} more"
