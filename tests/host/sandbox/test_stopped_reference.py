"""`convoy reference` outlasts a unit whose process stands still, as on a crowded machine."""

from support.lab import GAIN, U, Y

STOPS_ITSELF = """if (R[3] > 1 && m->s.k == 3) {
    int unit = getpid(), waker = fork();
    while (!waker) if (sleep(2), kill(unit, SIGCONT)) _exit(0);
    raise(SIGSTOP), kill(waker, SIGKILL), waitpid(waker, 0, 0);
}"""


def test_a_stopped_unit_is_waited_for(lab):  # bug 5000
    step = f"R[2] += 1 + 0 * rand(); {STOPS_ITSELF}"
    lab.fmu("m", [U, Y, GAIN], top="#include <signal.h>\n#include <sys/wait.h>", step=step)
    lab.scenario("run", {"a": "m", "b": ("m", "parameters.gain = 2")}, [("a.y", "b.u"), ("b.y", "a.u")])
    assert lab.reference()["b.y"] == list(range(11))
