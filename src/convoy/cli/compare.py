"""`convoy compare`."""

from collections import Counter
from collections.abc import Sequence
from typing import TYPE_CHECKING, Annotated

import typer

from convoy.cli import options
from convoy.cli.output import print_json, say, table
from convoy.client.api import Client
from convoy.client.wording import count
from convoy.errors import Refused

if TYPE_CHECKING:
    from convoy.client.comparison import Comparison

_SHOWN = 15
_VALUE_CHARACTERS = 40


def compare(
    before: Annotated[
        str | None,
        typer.Argument(help="A run or batch [default: the newest earlier batch with like-named runs]."),
    ] = None,
    after: Annotated[str | None, typer.Argument(help="A run or batch [default: last].")] = None,
    signals: options.Signals = None,
    exit_code: Annotated[
        bool, typer.Option("--exit-code", help="Exit with 1 unless all are identical.")
    ] = False,
    as_json: options.Json = False,
    profile: options.Profile = None,
) -> None:
    """Show which models and settings changed, and where the results first differ, bit for bit.

    The runs of two batches are paired by name. `previous` as BEFORE is the batch that came before AFTER.
    """
    with Client(profile) as client:
        if before in (None, "previous"):
            after = client.status(after or "last")[0].batch
            before = client.batch_before(after)
        elif before == "last" and after is None:
            raise Refused(
                "that compares the last batch with itself; leave out `last` to compare it with an earlier one"
            )
        after = after or "last"
        comparisons = client.compare(before, after, signals=signals or ())
    if as_json:
        print_json({"before": before, "after": after, "runs": comparisons})
    elif len(comparisons) == 1:
        _show_pair(comparisons[0])
    else:
        verdicts = Counter(each.verdict for each in comparisons)
        say(
            f"{before} → {after}: {', '.join(f'{n} {verdict}' for verdict, n in verdicts.items())}", bold=True
        )
        _show_batches(comparisons)
    if exit_code and any(each.verdict != "identical" for each in comparisons):
        raise typer.Exit(1)


def _value(value: object) -> str:
    text = repr(value)
    return text if len(text) <= _VALUE_CHARACTERS else text[: _VALUE_CHARACTERS - 1] + "…"


def _section(headings: Sequence[str], rows: Sequence[Sequence[object]]) -> None:
    if rows:
        say()
        table(headings, rows[:_SHOWN], indent="  ")
    if len(rows) > _SHOWN:
        say(f"  and {len(rows) - _SHOWN:,} more; --json has them all")


def _show_pair(pair: "Comparison") -> None:
    say(f"{pair.name} ({pair.before} → {pair.after}): {pair.verdict}", bold=True)
    if pair.differences:
        first = pair.differences[0]
        say(f"  The first difference is in {first.signal}, at step {first.step:,} ({first.time_s:g} s).")
    elif pair.rows:
        say(f"  What both have is the same, bit for bit: {count(pair.rows, 'row')}.")
    for heading, changes in (("unit", pair.models), ("setting", pair.changes)):
        _section([heading, "before", "after"], [[c.what, c.before or "-", c.after or "-"] for c in changes])
    _section(
        ["signal", ">from step", "before", "after", ">rows", ">by at most"],
        [
            [d.signal, f"{d.step:,}", _value(d.before), _value(d.after), f"{d.rows:,}", _largest(d.largest)]
            for d in pair.differences
        ],
    )


def _largest(distance: float | None) -> str | None:
    return None if distance is None else f"{distance:.3g}"


def _show_batches(comparisons: Sequence["Comparison"]) -> None:
    builds = Counter(pair for each in comparisons for pair in {(c.before, c.after): 0 for c in each.models})
    _section(
        ["model before", "model after", ">runs"],
        [[before or "-", after or "-", runs] for (before, after), runs in builds.most_common()],
    )
    settings = Counter(change.what for each in comparisons for change in each.changes)
    _section(["changed", ">runs"], settings.most_common())
    rows = []
    for each in sorted(comparisons, key=lambda each: not each.differences):
        if each.verdict != "identical":
            where = next((f"{d.signal} at {d.time_s:g} s" for d in each.differences), None)
            rows.append(
                [each.name, each.before, each.after, each.verdict, where, len(each.differences) or None]
            )
    _section(["name", "before", "after", "result", "first difference", ">signals"], rows)
