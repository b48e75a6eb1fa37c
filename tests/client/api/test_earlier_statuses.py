"""A status that is given as a target names its run, and says nothing of how far that has got since."""

from support.lab import Y
from support.waiting import until

from convoy import Client


def test_a_result_has_the_rows_that_were_saved_after_the_status_that_names_it(lab):
    lab.fmu("m", [Y], step="R[2] = t;")
    lab.up()
    with Client(lab.dir / "profile.toml") as client:
        [host] = client.hosts()
        lab.fleet("kill", host.name)
        until(lambda: not client.hosts()[0].connected)
        early = client.run(lab.submit(lab.scenario("one", {"a": "m"}, step=1, stop=30)))
        lab.fleet("start", host.name)
        assert early.saved_step == -1 and client.wait(early)[0].state == "finished"
        assert [len(client.result(early, partial=each).table()) for each in (True, False)] == [31, 31]
