"""A group keeps a ring for each delayed connection inside it, and has room for only so many values."""

from support.lab import Y, var


def test_a_scenario_whose_rings_would_not_fit_is_refused(lab):  # bug 5340
    lab.fmu("m", [Y, *(var(f"u{n}", 3 + n, "input", 0) for n in range(3))], step="R[2] = t;")
    wires = [("a.y", f"a.u{n}", "delay_steps = 30_000_000") for n in range(3)]
    stop = '[stops.soon]\nsignal = "a.y"\nmax = 5'
    file = lab.scenario("run", {"a": "m"}, wires, step=1, stop=31_000_000, more=stop)
    lab.up()
    assert "shorten their delays" in lab.convoy("check", file).stderr
