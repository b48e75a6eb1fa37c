"""Convoy's solver on delays that keep their history as OpenModelica's do."""

import math

import pytest
from support.integrated import run, start_fixture  # noqa: F401

# A point within 1e-10 s of the last is recorded only if its value differs. Two within 1e-12 s are a jump.
# A jump that is due turns the indicator, and stays in the history until a point is offered twice.
LINE = """
typedef struct { double lag, t[1 << 19], v[1 << 19]; int first, end; } Line;
static Line a, b;
static int find(Line *l, double t) {
    int i = l->first;
    while (i + 1 < l->end && l->t[i + 1] <= t) i++;
    return i;
}
static bool is_due(Line *l) {
    for (int i = l->first; i + 1 < l->end && l->t[i] <= m.t - l->lag; i++)
        if (l->t[i + 1] - l->t[i] < 1e-12) return true;
    return false;
}
static void record(Line *l, double v) {
    while (l->end > l->first && l->t[l->end - 1] > m.t) l->end--;
    int last = l->end - 1;
    bool is_same = l->end && m.t - l->t[last] < 1e-10 && fabs(v - l->v[last]) < 1e-10;
    if (!is_same) l->t[l->end] = m.t, l->v[l->end++] = v;
    if (is_same || !is_due(l)) l->first = find(l, m.t - l->lag + is_same * 1e-10);
}
static double delayed(Line *l) {
    double then = m.t - l->lag;
    int i = find(l, then);
    if (then <= 0 || l->t[i + 1] == l->t[i]) return l->v[i];
    return l->v[i] + (l->v[i + 1] - l->v[i]) * (then - l->t[i]) / (l->t[i + 1] - l->t[i]);
}
"""


@pytest.mark.parametrize("step_s", [0.002, 0.01, 0.04, 0.05])
@pytest.mark.parametrize("lagging", ["1", "sin(40 * x[0])"])
def test_two_delays_of_a_changing_input_keep_their_history(start, step_s, lagging):
    record = f"if (a.end > 400000) return ERROR; record(&a, u), record(&b, u), m.held[0] = {lagging};"
    model = {
        "top": LINE,
        "start": "a.lag = 0.3, b.lag = 0.25;",
        "slopes": "dx[0] = delayed(&a) - x[0];",
        "crossings": "z[0] = is_due(&a) - 0.5, z[1] = is_due(&b) - 0.5, z[2] = (m.held[0] > 0.2) - 0.5;",
        "asked": f"if (m.phase == CONTINUOUS) {{ {record} }}",
        "completed": record,
    }
    inputs, right = [math.sin(2 * k * step_s) for k in range(round(5 / step_s))], [0.0]
    for u in [0] * round(0.6 / step_s) + [u for u in inputs for _ in range(2)]:  # in half steps
        right.append(u + (right[-1] - u) * math.exp(-step_s / 2))
    y, _ = run(start(step_s, states=1, indicators=3, **model), inputs)
    assert y == pytest.approx(right[2::2][: len(y)], abs=1e-3)


@pytest.mark.parametrize("margin", [1e-12, 1e-9, 1e-6])
def test_a_saturation_flag_is_not_taken_for_a_delay(start, margin):
    """It compares a fresh state with an old limit, so it too turns back on asking, again and again."""
    model = {
        "slopes": "if (++count > 50000) return ERROR; dx[0] = 1;",
        "top": "static int count;",
        "crossings": f"z[0] = (x[0] > m.held[0] + {margin}) - 0.5;",
        "asked": "m.held[0] = fmin(x[0], 2.05);",
        "event": "if (x[0] > 2.05 && !m.held[1]) m.held[1] = m.t;",
        "y2": "m.held[1]",
    }
    _, saturated_at = run(start(states=1, indicators=1, **model), [0] * 30)
    assert saturated_at[-1] == pytest.approx(2.05, abs=1e-5)
