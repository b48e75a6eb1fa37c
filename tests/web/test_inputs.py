"""`results --inputs` on a real fleet, against models whose outputs are the inputs that they were given."""

import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.semantics import wiring

pytestmark = pytest.mark.xdist_group("web-inputs")

SCENARIO = """step = 0.01
stop = 30
connections = [
    { from = "west.x", to = "east.u", delay_steps = 50 },
    { from = "east.x", to = "west.u", delay_steps = 50 },
    { from = "west.x", to = "a.Float64_in", delay_steps = 3, sample_steps = 7, resolution = 0.001 },
    { from = "ramp.v", to = "a.Float32_in", delay_steps = 0, factor = 1.1, offset = 3 },
    { from = "ramp.n", to = "a.Int32_in" },
    { from = "west.x", to = "a.Matrix_in[2,1]", delay_steps = 0, factor = 2 },
    { from = "slow.Float64_out", to = "a.Matrix_in[1,2]", delay_steps = 2 },
    { from = "a.Float32_out", to = "slow.Float64_in", average = true, delay_steps = 4 },
    { from = "a.Int32_out", to = "slow.Int64_in", sample_steps = 3 },
    { from = "a.Matrix_out", to = "slow.Matrix_in" },
    { from = "a.String_out", to = "slow.String_in" },
    { from = "a.Boolean_out", to = "slow.Boolean_in" },
]
events = [
    { input = "a.Float64_in", at = 1, until = 2, add = 5 },
    { input = "a.Int32_in", at = 3, until = 4, set = -7 },
    { input = "a.Int8_in", at = 3, set = 1 },
    { input = "slow.Float64_in", at = 5, until = 6, set = 0.5 },
    { input = "slow.String_in", at = 7, until = 8, set = "grüß" },
    { input = "slow.Boolean_in", at = 7, until = 8, set = true },
]
tables.ramp = { file = "ramp.csv", interpolation = "hold", extend = true, units = "inputs" }
[units]
east = { model = "eastwork/linear2", parameters = { x0 = 1.0, gain = 0.1 } }
west = { model = "westwork/linear3", parameters = { gain = -0.1 } }
a = { model = "eastwork/echo" }
slow = { model = "eastwork/echo", step = 0.05 }
"""


@pytest.fixture(scope="module")
def run(morning, tmp_path_factory):
    folder = tmp_path_factory.mktemp("inputs")
    (folder / "ramp.csv").write_text(
        "time,n,v\n" + "".join(f"{k / 4},{k - 9},{k % 7 / 4}\n" for k in range(121))
    )
    (folder / "wired.toml").write_text(SCENARIO)
    [run] = morning.night.client.wait(morning.night.client.submit(folder / "wired.toml"))
    return run


def test_each_column_is_what_the_model_received(morning, run, tmp_path):
    morning.night.convoy("results", run.id, "--inputs", "-o", tmp_path / "all.parquet")
    got = pq.read_table(tmp_path / "all.parquet")
    plain = morning.night.client.result(run).table()
    assert got.select(plain.column_names).equals(plain)
    added = got.column_names[plain.num_columns :]
    assert len(added) == 12 and added[:2] == ["east.u", "west.u"]
    for name in added[2:]:
        first = 5 if name.startswith("slow.") else 1  # before its first step, an echo gives its parameters
        echoed = got[name.partition("[")[0].replace("_in", "_out")].to_pylist()[first:]
        if name.endswith("]"):
            echoed = [row[3 if name.endswith("[2,1]") else 1] for row in echoed]
        assert got[name].to_pylist()[first:] == echoed, name
        assert len(set(map(str, echoed))) > 1, name


def test_a_range_has_the_same_values_as_the_whole(morning, run, monkeypatch):
    client = morning.night.client
    whole = client.result(run, inputs=True).table()
    monkeypatch.setattr(wiring, "BLOCK_BYTES", 20_000)
    for first, every in (0, 1), (1, 1), (503, 1), (2002, 7), (3000, 1):
        part = client.result(run, inputs=True, start_s=first / 100, every=every, signals="*_in*").table()
        assert part.equals(whole.select(part.column_names).take(list(range(first, 3001, every))))


def test_a_batch_as_one_table_has_them(morning):
    table = morning.night.client.batch_table(morning.steady, signals="east.u", inputs=True).table()
    west = morning.night.client.result(morning.steady).table()["west.x"]
    assert table["east.u"][500:].equals(west[:-500])


def test_only_a_plan_of_an_earlier_release_needs_its_builds_on_offer(morning, run, monkeypatch):  # bug 4202
    client = morning.night.client
    job = client._job_of(run)
    earlier = replace(job, plan=replace(job.plan, stated=replace(job.plan.stated, inlets=())))
    with monkeypatch.context() as patch:
        patch.setattr(client, "_job_of", lambda _: earlier)
        expected = client.result(run, inputs=True).table()
    offered = client.models()
    offered.models = [each for each in offered.models if each.model != "eastwork/echo"]
    monkeypatch.setattr(client, "models", lambda: offered)
    monkeypatch.setattr(client, "_interfaces", {})
    assert client.result(run, inputs=True).table().equals(expected)
    monkeypatch.setattr(client, "_job_of", lambda _: earlier)
    with pytest.raises(Refused, match=r"eastwork no longer offers the build .* of echo"):
        client.result(run, inputs=True)


def test_arrays_and_their_elements_are_summed_one_by_one(morning, tmp_path):
    (tmp_path / "sums.toml").write_text("""step = 1
stop = 3
connections = [
    { from = ["a.Matrix_out", "b.Matrix_out"], to = "b.Matrix_in" },
    { from = ["a.Matrix_out[1,2]", "b.Matrix_out[1,1]"], to = "c.Matrix_in[2,1]", factor = [1, -10] },
]
[units]
a = { model = "eastwork/echo", parameters.Matrix_in = [1, 2, 3, 4, 5, 6] }
b = { model = "eastwork/echo" }
c = { model = "eastwork/echo" }
""")
    client = morning.night.client
    assert client.forecast(tmp_path / "sums.toml").runs
    [run] = client.wait(client.submit(tmp_path / "sums.toml"))
    got = client.result(run, inputs=True).table().to_pydict()
    a, b = got["a.Matrix_out"], got["b.Matrix_out"]
    assert b[3] == got["b.Matrix_in"][3] == [x + y for x, y in zip(a[2], b[2], strict=True)] != b[2]
    assert got["c.Matrix_out"][3][3] == got["c.Matrix_in[2,1]"][3] == 2 - 10 * b[2][0]
