"""A library with neither start-up code nor constructors, as Intel's libimf.so is. Each model gives 6."""

import pytest
from fmi.sandbox.test_ctypes import B_FIRST, NEEDS_B, build
from fmi.sandbox.test_ctypes import lab as lab
from fmi.sandbox.test_libc_names import SIGN, refusal
from support.lab import GAIN, Y

BARE = "-nostartfiles"
GAMMA = "double gamma(double x) { return 6; } int six(void) { return gamma(1); }"
EARLY = """int six(void); static int got; int get(void) { return got; }
    __attribute__((constructor)) static void fill(void) { got = six(); }"""
RUNTIMES = {
    "its own gamma": GAMMA,
    "its own signgam": "int signgam = 6; int six(void) { return signgam; }",
    "libm's signgam": "int signgam;" + SIGN,
}
KINDS = ["linked", "plugin", "Python"]


def model(lab, kind, runtime, *options):
    """Its solver needs a library whose constructor calls the runtime."""
    needs = ["-L.", "-Wl,--no-as-needed,-rpath,$ORIGIN"]
    libraries = {
        "c": [runtime, BARE],
        "b": [EARLY, *needs, "-l:c.so", *options],
        "a": ["int get(void); int solve(void) { return get(); }", *needs, "-l:b.so"],
    }
    if kind == "Python":
        return build(lab, 'six = ctypes.CDLL(here + "/a.so").solve()', **libraries)
    files = {
        f"binaries/linux64/{name}.so": lab.compile(text, f"{name}.so", "-O0", "-fno-builtin", *rest)
        for name, (text, *rest) in libraries.items()
    }
    find = 'int (*solve)(void) = dlsym(dlopen("a.so", RTLD_LAZY), "solve");'
    step = (find if kind == "plugin" else "int solve(void);") + "R[2] = solve();"
    link = [*needs, "-lm"] + ["-l:a.so"] * (kind == "linked")
    lab.fmu("m", [Y], top="#include <dlfcn.h>", step=step, link=link, files=files)
    return lab.scenario("run", {"a": "m"})


@pytest.mark.parametrize("runtime", RUNTIMES)
@pytest.mark.parametrize("kind", KINDS)
def test_it_is_bound_before_anothers_constructor_calls_it(lab, kind, runtime):
    model(lab, kind, RUNTIMES[runtime])
    assert lab.reference()["a.y"][-1] == 6


def test_so_it_is_on_a_fleet(lab):
    model(lab, "linked", GAMMA)
    assert lab.run({"a": "m"})["a.y"][-1] == 6


@pytest.mark.parametrize("kind", KINDS)
def test_it_is_refused_if_a_constructor_may_have_called_it_before(lab, kind):
    model(lab, kind, GAMMA, BARE)
    assert "start-up code" in refusal(lab)


def test_a_model_that_loads_it_ahead_of_its_user_is_not_offered(lab):
    build(lab, B_FIRST, b=[GAMMA, BARE], a=["", *NEEDS_B])
    lab.fmu("other", [Y])
    said = " ".join(lab.up().split())
    assert "its resources/b.so uses gamma" in said
    assert lab.convoy("submit", "run.toml").returncode == 2


def test_a_run_fails_if_the_probe_could_not_get_that_far(lab):
    load = 'if (R[3] == 1) return 3; dlopen("b.so", RTLD_NOW);'
    files = {"binaries/linux64/b.so": lab.compile(GAMMA, "b.so", "-O0", "-fno-builtin", BARE)}
    lab.fmu("m", [Y, GAIN], top="#include <dlfcn.h>", leave=load, link=["-Wl,-rpath,$ORIGIN"], files=files)
    lab.up()
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters = { gain = 2 }")}))
    status = lab.wait(run, lambda status: status["state"] in ("stalled", "failed"))
    assert status["state"] == "failed"
    assert "cannot be told from its host's" in status["error"]
