"""Kills in one step fail a run if its model can have caused them."""

from support.lab import GAIN, Y


def test_a_model_that_kills_itself_fails_its_run_though_it_began_in_a_runner(lab):
    lab.fmu("m", [Y, GAIN], top="#include <signal.h>", step="if (R[3] == 2 && m->s.k == 5) raise(SIGKILL);")
    lab.up()
    run = lab.submit(lab.scenario("run", {"a": ("m", "parameters = { gain = 2 }")}))
    assert "was killed each time" in lab.wait(run)["error"]
