"""All that commands print goes through here, so that users' text stays text."""

from collections.abc import Iterable, Sequence

import msgspec
import typer

from convoy.client.base.wording import count
from convoy.text import printable

_SHOWN_NOTES = 6
_STATE_COLOURS = {"finished": "green", "running": "cyan", "stalled": "yellow", "failed": "red"}


def print_json(document: object) -> None:
    typer.echo(msgspec.json.format(msgspec.json.encode(document)))


def say(line: str = "", *, colour: str | None = None, bold: bool = False, err: bool = False) -> None:
    typer.secho(printable(line), fg=colour, bold=bold or None, err=err)


def complain(message: str) -> None:
    """A message of one or more lines, on standard error."""
    for line in message.split("\n"):
        say(line, err=True)


def show_notes(notes: Sequence[str]) -> None:
    for note in notes[:_SHOWN_NOTES]:
        say(f"note: {note}", err=True)
    if len(notes) > _SHOWN_NOTES:
        say(f"and {count(len(notes) - _SHOWN_NOTES, 'more note')}; --json has them all", err=True)


def table(headings: Sequence[str], rows: Iterable[Sequence[object]], indent: str = "") -> None:
    """Aligned columns, never wrapped or cut, so that ids can be copied and lines searched.

    A heading that begins with `>` aligns its column to the right. A column with nothing in it is left out.
    """
    body = [["" if cell is None else printable(str(cell)) for cell in row] for row in rows]
    lines = [[heading.removeprefix(">") for heading in headings], *body]
    shown = [index for index in range(len(headings)) if any(row[index] for row in body)]
    widths = {index: max(len(line[index]) for line in lines) for index in shown}

    def cell(line: list[str], index: int) -> str:
        text = (str.rjust if headings[index].startswith(">") else str.ljust)(line[index], widths[index])
        colour = _STATE_COLOURS.get(line[index]) if headings[index] == "state" else None
        return typer.style(text, fg=colour) if colour else text

    if body:
        heading, *rest = (indent + "  ".join(cell(line, index) for index in shown).rstrip() for line in lines)
        typer.echo("\n".join([typer.style(heading, dim=True), *rest]))
