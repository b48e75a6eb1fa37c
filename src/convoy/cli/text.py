"""Words and numbers for people."""


def printable(text: str) -> str:
    """`text` with control characters spelt out, so that a name cannot move the cursor or recolour a screen."""
    if text.isprintable():
        return text
    return "".join(char if char.isprintable() else ascii(char)[1:-1] for char in text)
