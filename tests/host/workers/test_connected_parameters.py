"""A parameter's declared range holds for values that come through a connection."""

from support.lab import Y, var

TUNABLE = 'variability="tunable"'
ITEMS = '<Enumeration><Item name="low" value="1"/><Item name="high" value="4"/></Enumeration>'
TYPES = f'<TypeDefinitions><SimpleType name="Mode">{ITEMS}</SimpleType></TypeDefinitions>'


def test_no_value_out_of_range_reaches_a_model(lab):
    grade = var("grade", 3, "parameter", 0, kind="Integer", head=TUNABLE, attrs='min="-1" max="2"')
    share = var("share", 4, "parameter", 0, head=TUNABLE, attrs='min="0" max="0.8"')
    cold = var("cold", 5, "parameter", -3, head=TUNABLE, attrs='max="-2.5"')
    mode = var("mode", 6, "parameter", 1, kind="Enumeration", head=TUNABLE, attrs='declaredType="Mode"')
    # It would crash on such a value, and the run's error would then say so.
    wrong = "N[3] < -1 || N[3] > 2 || R[4] < 0 || R[4] > 0.8 || R[5] > -2.5 || (N[6] != 1 && N[6] != 4)"
    variables = [Y, grade, share, cold, mode]
    lab.fmu("cell", variables, xml={"definitions": TYPES}, set=f"if ({wrong}) abort();")
    lab.fmu("counter", [var("n", 2, "output", kind="Integer")], step="N[2]++;")
    lab.fmu("ramp", [Y], step="R[2] += 0.25;")
    lab.up()

    def constant(name, value):
        wires, more = [("constants.c", f"x.{name}")], f"[constants]\nc = {value}"
        return lab.submit(lab.scenario("run", {"x": "cell"}, wires, more=more))

    def wired(model, output, name, *lines):
        return lab.submit(lab.scenario("run", {"a": model, "x": "cell"}, [(output, f"x.{name}", *lines)]))

    allowed = [("grade", -1), ("grade", 2), ("share", -0.0), ("share", 0.8), ("cold", -1e9)]
    beyond = [("grade", 3), ("grade", -2), ("share", -1e-300), ("share", 0.8000000000000002), ("cold", -2)]
    sound = [constant(*each) for each in allowed]
    last_steps = {constant(*each): -1 for each in beyond}
    last_steps[wired("counter", "a.n", "grade")] = 3
    last_steps[wired("ramp", "a.y", "share")] = 4
    last_steps[wired("counter", "a.n", "mode", "factor = 1\nmap = [[0, 1], [1, 4]]")] = 2
    assert [lab.wait(run)["state"] for run in sound] == ["finished"] * len(sound)
    for run, last_step in last_steps.items():
        status = lab.wait(run)
        assert "outside the range that its model declares" in (status["error"] or ""), status
        assert status["saved_step"] == last_step
