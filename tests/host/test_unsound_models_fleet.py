"""What engineers and owners are told of models that warn, give a NaN, or cannot be loaded."""

import json

from support.lab import U, Y, var
from support.waiting import find

# The lab's own Instantiate drops the logger, so this one stands in for it.
LOGGER = """static void (*say)(void *, char *, int, char *, char *, ...);
static Model *make(const char *, const char *);
void *fmi2Instantiate(char *name, int kind, char *guid, char *resources, void **callbacks) {
    return say = callbacks[0], make(name, resources);
}
#define fmi2Instantiate unused
"""


def audit(lab, run, event):
    done = lab.convoy("host", "audit", run, "--json", "--config", next(find(lab.dir, "host.toml")))
    return [each for each in json.loads(done.stdout)["entries"] if each["event"] == event]


def test_warnings_are_counted_alike_everywhere_and_their_text_stays_with_the_owner(lab):
    says = 'say(0, "", 1, "", m->s.k < 5000 ? "secret limit at %g" : "secret: results invalid", t);'
    lab.fmu(
        "talker",
        [U, Y],
        top=LOGGER,
        step=f"R[2] = t + h; if (m->s.k > 5 && m->s.k % 3) {{ {says} return 1; }}",
    )
    lab.fmu("reader", [U, Y], 3, status="return m->s.k == 7 || m->s.k == 8;", step="return m->s.k == 8;")
    lab.fmu("loner", [U, Y], new='fopen("log", "w");', leave="return 1;", step="return m->s.k == 9;")
    units = {"a": "talker", "b": "reader", "c": "reader", "d": "loner", "slow": ("reader", "step = 3")}
    wires = [("a.y", "b.u"), ("b.y", "a.u"), ("c.y", "d.u"), ("d.y", "c.u")]
    rows = lab.run(units, wires, step=1, stop=9000, top='stops.late = { signal = "a.y", max = 5999.5 }')
    assert rows == lab.reference()
    counts = {"a": (3996, 7), "b": (2, 7), "c": (2, 7), "d": (1, 0), "slow": (2, 21)}
    status, report = (
        json.loads(lab.convoy(each, "--json").stdout)["runs"][0] for each in ("status", "report")
    )
    manifests = [
        json.loads((lab.folder / f"{name}.csv.manifest.json").read_text()) for name in ("out", "right")
    ]
    for each in status, report, *manifests:
        assert {name: (own["steps"], own["first_step"]) for name, own in each["warnings"].items()} == counts
        assert "secret" not in json.dumps(each)
    assert {
        name: (own["warnings"], own["first_warning_step"]) for name, own in status["units"].items()
    } == counts
    said = [
        (each["step"], each["detail"]) for each in audit(lab, status["id"], "warned") if each["unit"] == "a"
    ]
    texts = {7: "secret limit at 6", 5000: "secret: results invalid"}
    assert sorted(said) == [(step, f"DoStep returned Warning: {texts[step]}") for step in (7, 7, 5000, 5000)]
    lab.reference("--to", 8)
    assert json.loads((lab.folder / "right.csv.manifest.json").read_text())["warnings"]["a"]["steps"] == 2


def test_a_nan_is_named_as_far_as_its_owner_publishes_it(lab):
    variables = [
        Y,
        var("which", 3, "parameter", 0),
        var("secret", 4, "output"),
        var("efficiency", 5, "output"),
    ]
    lab.fmu(
        "m", variables, get="if (R[3] == 1) R[4] = R[5] = NAN;", step="if (R[3] == 2 && t > 0.25) R[4] = NAN;"
    )
    lab.up(more='defaults.outputs = ["y", "efficiency"]')
    told = {
        1: 'initialising. It was in "efficiency".',
        2: "step 4. It was in an output that s does not publish.",
    }
    for which, words in told.items():
        run = lab.submit(
            lab.scenario("run", {"a": ("m", f"parameters.which = {which}")}, top='keep = ["a.y"]')
        )
        error = lab.wait(run)["error"]
        assert words in error and "secret" not in error
        assert "secret" in audit(lab, run, "failed")[-1]["detail"]


def test_a_model_that_no_host_can_load_is_refused_and_one_that_gives_no_instance_fails(lab):
    lab.compile("double solve(double t) { return 2 * t; }", "libsecret.so")
    lab.fmu("lacking", [Y], top="double solve(double);", step="R[2] = solve(t);", link=["-L.", "-lsecret"])
    lab.fmu("barren", [Y], new="return 0;")
    lab.up()
    for command in "check", "submit":
        done = lab.convoy(command, lab.scenario("run", {"a": "lacking"}))
        said = done.stdout + done.stderr
        assert done.returncode == 2 and "s/lacking cannot be loaded" in said and "secret" not in said
    status = lab.wait(lab.submit(lab.scenario("run", {"a": "barren"})))
    assert status["state"] == "failed" and "could not be loaded or instantiated" in status["error"]
