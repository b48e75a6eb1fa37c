"""A report as one HTML file, which needs no script and no network."""

import math
from collections.abc import Iterable, Sequence
from html import escape

from convoy.client.reports import report_columns
from convoy.client.reports.verdict import RunReport, as_written, breach, headline, number
from convoy.text import printable
from convoy.wire.messages.verdicts import CheckResult, Plot

_PLOT_WIDTH, _HEIGHT, _BOTTOM, _MARGIN = 666, 200, 24, 10
_CHARACTER_WIDTH = 8  # at most, in a label's font
_HEAD = """<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<style>
body { margin: 24px; font: 14px/1.45 system-ui, sans-serif; color: #1a202b; background: #fff; }
table { border-collapse: collapse; font-variant-numeric: tabular-nums; }
th, td { padding: 4px 10px; border-bottom: 1px solid #dfe3e9; text-align: left; white-space: nowrap; }
td:last-child { min-width: 30em; white-space: normal; }
th { position: sticky; top: 0; background: #fff; }
.passed { color: #2b8560; } .failed { color: #cb2f36; } .unsure { color: #b36b00; }
figure { margin: 8px 0 20px; } figcaption, text { color: #5f6b7c; fill: #5f6b7c; font-size: 12px; }
text { font-family: monospace; }
svg { max-width: 100%; } rect { fill: none; stroke: #dfe3e9; }
polygon { fill: #2563c9; stroke: #2563c9; stroke-width: 1.2; stroke-linejoin: round; }
line { stroke: #cb2f36; } line.limit { stroke-dasharray: 5 4; }
</style>
"""


def page(runs: Sequence[RunReport]) -> str:
    """A row for each run, those that did not pass first, and then the plots of the failures."""
    columns = [*report_columns.parameters(runs), *report_columns.figures(runs)]
    parts = [_HEAD, _tag("title", f"Convoy report: {headline(runs)}"), _tag("h1", headline(runs))]
    plotted = [run for run in runs if any(check.plot for check in run.checks)]
    headings = ["run", "id", "verdict", *(column.heading for column in columns), "reason"]
    parts.append(f"<table><tr>{''.join(_tag('th', heading) for heading in headings)}</tr>")
    linked = {run.id for run in plotted}
    for index, run in sorted(enumerate(runs), key=lambda pair: (pair[1].passed, not pair[1].warnings)):
        name = _tag("a", run.name, href=f"#{run.id}") if run.id in linked else _text(run.name)
        tone = "failed" if not run.passed else "unsure" if run.is_unchecked or run.warnings else "passed"
        verdict = _tag("td", run.label, **{"class": tone})
        values = "".join(_tag("td", number(column.values[index])) for column in columns)
        reason = _tag("td", "; ".join(run.remarks))
        parts.append(f"<tr><td>{name}</td>{_tag('td', run.id)}{verdict}{values}{reason}</tr>")
    parts.append("</table>")
    for run in plotted:
        parts += _failure(run)
    if rest := sum(any(c.passed is False and not c.take for c in run.checks) for run in runs) - len(plotted):
        parts.append(
            _tag("p", f"{rest:,} more broke a limit; `convoy report RUN -o FILE.html` plots any one.")
        )
    return "\n".join([*parts, "</html>\n"])


def _text(text: str) -> str:
    return escape(printable(text))


def _tag(name: str, text: str = "", **attributes: object) -> str:
    pairs = "".join(f' {key.replace("_", "-")}="{escape(str(value))}"' for key, value in attributes.items())
    return f"<{name}{pairs}>{_text(text)}</{name}>"


def _failure(run: RunReport) -> Iterable[str]:
    yield _tag("h2", run.name, id=run.id)
    for check in map(as_written, run.checks):
        if check.plot:
            caption = _tag("figcaption", breach(check, run.step_s))
            yield f"<figure>{_plot(check, check.plot, run.step_s)}{caption}</figure>"


def _plot(check: CheckResult, plot: Plot, step_s: float) -> str:
    """The signal's least and greatest values over time, its limits, and where it first broke one."""
    limits = [limit for limit in (check.min, check.max) if limit is not None]
    finite = [value for value in (*plot.low, *plot.high, *limits) if math.isfinite(value)]
    low, high, last_step = min(finite), max(finite), max(plot.last_step, 1)
    marks = dict.fromkeys((*limits, high, low))
    digits = next(n for n in range(6, 18) if len({f"{value:.{n}g}" for value in marks}) == len(marks))
    labels = {value: f"{value:.{digits}g} {check.unit or ''}".strip() for value in marks}
    left = _MARGIN + _CHARACTER_WIDTH * max(map(len, labels.values()))
    right, bottom = left + _PLOT_WIDTH, _HEIGHT - _BOTTOM
    width = right + _MARGIN

    def x(step: float) -> float:
        return round(left + (right - left) * min(step / last_step, 1), 1)

    def y(value: float) -> float:
        share = (min(max(value, low), high) / 2 - low / 2) / (high / 2 - low / 2 or 1)
        return round(bottom - _MARGIN - (bottom - 3 * _MARGIN) * share, 1)

    middles = [x(index * plot.stride + (plot.stride - 1) / 2) for index in range(len(plot.low))]
    outline = [*zip(middles, plot.high, strict=True), *zip(middles[::-1], plot.low[::-1], strict=True)]
    broken_at = x(check.first_step or 0)
    shapes = [
        _tag("rect", x=left, y=_MARGIN, width=right - left, height=bottom - _MARGIN),
        _tag("polygon", points=" ".join(f"{at},{y(value)}" for at, value in outline)),
        _tag("line", x1=broken_at, x2=broken_at, y1=_MARGIN, y2=bottom),
        *(_tag("line", x1=left, x2=right, y1=y(each), y2=y(each), **{"class": "limit"}) for each in limits),
    ]
    labelled: list[float] = []
    for value, label in labels.items():
        if all(abs(y(value) - other) > 12 for other in labelled):
            labelled.append(y(value))
            shapes.append(_tag("text", label, x=left - 6, y=y(value) + 4, text_anchor="end"))
    for share, anchor in ((0, "start"), (0.25, "middle"), (0.5, "middle"), (0.75, "middle"), (1, "end")):
        label = f"{share * last_step * step_s:.9g} s"
        shapes.append(_tag("text", label, x=x(share * last_step), y=_HEIGHT - 6, text_anchor=anchor))
    return f'<svg role="img" width="{width}" viewBox="0 0 {width} {_HEIGHT}">{"".join(shapes)}</svg>'
