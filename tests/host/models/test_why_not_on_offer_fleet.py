"""What an engineer is told of a model that cannot be used, and what its owner can do about it."""

from support.lab import U, Y, var
from support.waiting import find


def refusal(lab, model):
    done = lab.convoy("check", lab.scenario("run", {"a": model}))
    assert done.returncode
    return " ".join(done.stderr.split())


def test_only_a_models_customers_learn_why_it_is_not_on_offer(lab):
    for name, path in ("thermal", "win64/m.dll"), ("closed", "win64/m.dll"), ("apple", "darwin64/m.dylib"):
        lab.fmu(name, [U, Y], binary=False, files={f"binaries/{path}": "MZ"})
    lab.fmu("unsolved", [U, Y], edit=lambda text: text.replace("CoSimulation", "ModelExchange"))
    assert "add `wine = true`" in " ".join(lab.up(more='policy.closed.customers = ["rival"]').split())
    assert "s/thermal is not on offer: it is built for Windows, and its hosts do not run Wine" in refusal(
        lab, "thermal"
    )
    assert "not built for its hosts' system" in (said := refusal(lab, "apple")) and "darwin" not in said
    assert "not an FMU that Convoy can load" in refusal(lab, "unsolved")
    assert refusal(lab, "closed") == refusal(lab, "absent").replace("absent", "closed")


def test_an_output_that_never_repeats_itself_does_no_harm_unless_it_is_published(lab):
    clock = "struct timespec now; clock_gettime(CLOCK_REALTIME, &now); R[3] = now.tv_nsec;"
    for name in "open", "hiding":
        variables = [U, Y, var("CPUtime", 3, "output")]
        lab.fmu(name, variables, top=f"#include <time.h>\nint {name}_;", step="R[2]++;", get=clock)
    lab.up(hosts=2, more='defaults.images = false\npolicy.hiding.outputs = ["y"]')
    assert "does not repeat itself" in (said := refusal(lab, "open")) and "CPUtime" not in said
    run = lab.submit(lab.scenario("run", {"a": "hiding", "b": "hiding"}, [("a.y", "b.u"), ("b.y", "a.u")]))
    columns = lab.columns(run)
    assert not lab.status(run)["notes"], "nor does it keep the initial values from settling"
    assert columns["a.y"] == list(range(11)) and "a.CPUtime" not in columns
    told = " ".join(lab.convoy("host", "check", "--config", next(find(lab.dir, "host.toml"))).stdout.split())
    assert told.count("leave CPUtime out of its `outputs`") == 1
