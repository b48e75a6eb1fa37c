"""Following runs as they go, on standard error: a live display on a terminal, and sparse lines in a log."""

import sys
import threading
import time
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING

from convoy.cli.base.output import say
from convoy.cli.base.status_view import by_urgency, headline, remark, share_saved
from convoy.client.progress.overview import overview
from convoy.text import printable
from convoy.wire.messages.status import ENDED, RunStatus

if TYPE_CHECKING:
    from rich.console import RenderableType

_LIVE_RUNS = 12
_LINE_GAP_S = 5.0
_LONGEST_LINE_GAP_S = 300.0


class RowCounter:
    """Says now and then how many rows have been computed, as long as it is entered."""

    def __init__(self, total: int) -> None:
        self._total, self._counts, self._is_over = total, list[int](), threading.Event()
        self.add = self._counts.append  # any thread may call it
        self._thread = threading.Thread(target=self._tell, daemon=True)

    def __enter__(self) -> "RowCounter":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._is_over.set()
        self._thread.join()

    def _tell(self) -> None:
        began_s = time.monotonic()
        while not self._is_over.wait(_gap_s(time.monotonic() - began_s)):
            rows = min(sum(self._counts), self._total)
            text = f"{rows:,} of {self._total:,} rows" if rows else "no rows yet"
            say(f"{time.strftime('%H:%M:%S')} {text}", err=True)


def _gap_s(age_s: float) -> float:
    return min(max(_LINE_GAP_S, age_s / 10), _LONGEST_LINE_GAP_S)


def follow(updates: Iterable[list[RunStatus]]) -> list[RunStatus]:
    """Show each update, and return the last."""
    return _follow_live(updates) if sys.stderr.isatty() else _follow_in_lines(updates)


def _follow_in_lines(updates: Iterable[list[RunStatus]]) -> list[RunStatus]:
    """A line whenever trouble begins or ends, and otherwise ever more rarely: a night makes about 150."""
    began_s = due_s = time.monotonic()
    trouble: object = None
    runs: list[RunStatus] = []
    for runs in updates:
        whole, now_s = overview(runs), time.monotonic()
        trouble, before = (set(whole.waiting_for), "failed" in whole.states), trouble
        if (now_s >= due_s or trouble != before) and not ENDED.issuperset(whole.states):
            say(f"{time.strftime('%H:%M:%S')} {headline(runs)}", err=True)
            due_s = now_s + _gap_s(now_s - began_s)
    return runs


def _follow_live(updates: Iterable[list[RunStatus]]) -> list[RunStatus]:
    from rich.console import Console
    from rich.live import Live

    runs: list[RunStatus] = []
    with Live(console=Console(stderr=True), auto_refresh=False, transient=True) as live:
        for runs in updates:
            live.update(_display(runs), refresh=True)
    return runs


def _display(runs: Sequence[RunStatus]) -> "RenderableType":
    from rich.console import Group
    from rich.progress_bar import ProgressBar
    from rich.table import Column, Table
    from rich.text import Text

    def plain(text: str, style: str = "") -> Text:
        return Text(printable(text), style, no_wrap=True, overflow="ellipsis")

    grid = Table.grid(Column(max_width=32), Column(), Column(justify="right"), Column(), padding=(0, 2))
    for run in runs if len(runs) <= _LIVE_RUNS else by_urgency(runs)[:_LIVE_RUNS]:
        colour = {"stalled": "yellow", "failed": "red"}.get(run.state, "cyan")
        grid.add_row(
            plain(run.name),
            ProgressBar(1, share_saved(run), width=24, complete_style=colour, finished_style="green"),
            plain(f"{int(share_saved(run) * 100)}%"),
            plain(f"{run.state}  {remark(run)}"[:60], "dim" if colour == "cyan" else colour),
        )
    return Group(grid, plain(headline(runs), "bold"))
