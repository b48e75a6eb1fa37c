"""`convoy host replay` makes a folder in DATA/replays, and puts its question there. The agent adds pages."""

from pathlib import Path

REPLAYS, QUESTION = "replays", "question"
PATIENCE_S = 30.0  # for one page


def page_file(folder: Path, number: int) -> Path:
    return folder / f"page-{number}"
