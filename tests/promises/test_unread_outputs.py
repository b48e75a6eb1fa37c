"""Scouts read even the outputs that nothing uses, as reading one may change or fail a model."""

import pytest
from support.tiny import Lab, U, Y, var

from convoy.client.api import Client
from convoy.fleet.fleet import Fleet

FLEET = "[brokers]\ncount = 1\n" + "".join(
    f'[suppliers.{name}]\nhosts = 1\nround_trip_ms = 4\nmodels = "{name}/models/s"\nscouts = true\n'
    for name in "pq"
)
LAG = "V[2] += h * (1 + sin(t) - V[1] - V[2]), V[4]++;"  # V[4] counts the steps
AT = 1500
MODELS = {  # what reading `z` does
    "nan": f"if (ref == 3 && V[4] == {AT}) V[3] = NAN",
    "error": f"if (ref == 3 && V[4] == {AT}) return ERROR",
    "crash": f"if (ref == 3 && V[4] == {AT}) abort()",
    "lazy": f"if (ref == 3 && V[4] >= {AT}) V[5] += 0.001",
}


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("unread")
    for supplier in "pq":
        (folder / supplier).mkdir()
    for name, get in MODELS.items():
        Lab(folder / "p").model(name, [U, Y, var("z", 3, "output")], step=LAG + "V[2] += V[5]", get=get)
    Lab(folder / "q").model("lag", [U, Y], step=LAG)
    Lab(folder / "q").model("frail", [U, Y], step=LAG + f"if (V[4] == {AT + 2}) return ERROR")
    (folder / "fleet.toml").write_text(FLEET)
    with Fleet.up(folder / "fleet.toml", folder / "fleet"):
        yield folder


def ending(run):
    return run.state, run.saved_step, (run.error or "").partition(" under reference")[0]


def test_a_run_ends_alike_with_and_without_scouts(folder):
    files = []
    for model in MODELS:
        for other in "lag", "frail":
            files.append(folder / f"{model}-{other}.toml")
            files[-1].write_text(
                'step = 0.01\nstop = 16\nkeep = ["*.y"]\n'
                f'units = {{a.model = "p/{model}", b.model = "q/{other}"}}\n'
                'connections = [{from = "a.y", to = "b.u"}, {from = "b.y", to = "a.u"}]\n'
            )
    with Client(folder / "fleet/profile.toml") as client:
        batches = [client.submit(files, scouts=scouts) for scouts in (True, False)]
        for scouted, plain in zip(*map(client.wait, batches), strict=True):
            assert scouted.loops[0].scout_steps_per_step
            assert "disagreed" not in (scouted.loops[0].scouts_off or "")
            assert ending(scouted) == ending(plain)
            assert (
                client.result(scouted, partial=True)
                .table()
                .equals(client.result(plain, partial=True).table())
            )
            if not scouted.name.startswith("lazy"):
                assert (scouted.state, scouted.saved_step) == ("failed", AT - 1)
