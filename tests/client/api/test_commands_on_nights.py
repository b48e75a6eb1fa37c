"""`results` and `compare` over several nights, on a real fleet."""

import json
from functools import partial

import pandas
import pytest
from msgspec.structs import replace
from support.fleets import Fleet, convoy
from support.lab import Lab, var
from support.waiting import until

from convoy import Client
from convoy.cli.customer import runs as commands
from convoy.errors import Refused, Unavailable
from convoy.web import api as web
from convoy.wire.messages import requests

pytestmark = pytest.mark.xdist_group("client-nights")

LONG = [f"battery.thermal.coldPlate.conductance{n}" for n in range(5)]
GRID = "[sweep.grid]\na.p = [1, 2]"


def pack(lab):
    """Its output is `p`, and it fails if that is above `limit`."""
    variables = [var("p", 1, "parameter", 0), var("limit", 2, "parameter", 99), var("y", 3, "output")]
    variables += [var(name, ref, "parameter", 0) for ref, name in enumerate(LONG, 4)]
    lab.fmu("pack", variables, step="if (R[1] > R[2]) return 3;", get="R[3] = R[1];")


@pytest.fixture(scope="module")
def nights(tmp_path_factory):
    lab = Lab(tmp_path_factory.mktemp("nights"))
    try:
        pack(lab)
        lab.up()
        yield lab
    finally:
        lab.down()


def night(lab, name, lines="", more=""):
    scenario = lab.scenario(name, {"a": ("pack", lines)}, more=more)
    return lab.convoy("submit", scenario, "--wait", "--id").stdout.strip()


def runs_in(folder):
    return sorted(json.loads(path.read_text())["run"] for path in folder.glob("*.csv.manifest.json"))


def test_exporting_a_run_again_leaves_the_others_files(nights, tmp_path):
    grid = "[sweep.grid]\n" + "".join(f'"a.{name}" = [1]\n' for name in LONG) + "a.p = [1, 2]"
    batch = night(nights, "long", more=grid)
    for target in (batch, f"{batch}-2"):
        assert nights.convoy("results", target, "-o", tmp_path, "--format", "csv").returncode == 0
    assert runs_in(tmp_path) == [f"{batch}-1", f"{batch}-2"]


def test_a_failed_run_does_not_keep_last_nights_file(nights, tmp_path):
    def export(batch, *more):
        return nights.convoy("results", batch, "-o", tmp_path, "--format", "csv", *more)

    good, half, bad = (night(nights, "n", f"parameters.limit = {each}", GRID) for each in (99, 1.5, 0))
    assert export(good).returncode == 0
    assert export(half, "--signal", "a.typo").returncode == 2
    assert runs_in(tmp_path) == [f"{good}-1", f"{good}-2"]
    done = export(half)
    assert (done.returncode, runs_in(tmp_path)) == (1, [f"{half}-1"])
    assert "is now _n_p=2.csv.stale" in done.stderr and not (tmp_path / "n_p=2.csv").exists()
    done = export(bad)
    assert (done.returncode, done.stderr.count("has failed"), runs_in(tmp_path)) == (1, 2, [])

    table = tmp_path / "all.parquet"
    assert nights.convoy("results", good, "-o", table).returncode == 0
    done = nights.convoy("results", bad, "-o", table)
    assert (done.returncode, done.stderr.count("has failed"), table.exists()) == (1, 2, False)
    assert export(good).returncode == 0
    assert (export(f"{bad}-1").returncode, runs_in(tmp_path)) == (1, [f"{good}-2"])


@pytest.mark.parametrize("output", ["out", "out/all.parquet"])
def test_nor_does_a_failed_reference_run(lab, output):
    pack(lab)
    for limit, status in ((99, 0), (0, 1)):
        scenario = lab.scenario("n", {"a": ("pack", f"parameters.limit = {limit}")}, more=GRID)
        assert lab.convoy("reference", scenario, "-o", output).returncode == status
        assert any(lab.folder.glob("out/*.parquet")) == (status == 0)


def test_a_name_never_stands_for_a_colleagues_run_or_for_one_of_two(nights, tmp_path):
    operator, profile = Fleet(nights.dir).operator_profile, tmp_path / "colleague.toml"
    invitation = convoy("invite", "customer", "korvath", profile=operator).stdout.strip()
    convoy("join", invitation, "--name", "colleague", "--output", profile)

    def theirs():
        trial = nights.scenario("shared", {"a": "pack"})
        return convoy("submit", trial, "--wait", "--id", profile=profile).stdout.strip()

    batch, output = theirs(), tmp_path / "shared.csv"
    for words in (["results", "shared", "-o", output], ["report", "shared"], ["rerun", "shared"]):
        done = nights.convoy(*words)
        assert done.returncode == 2 and f"that of colleague, give its id, {batch}-1" in done.stderr
    own, _ = night(nights, "shared"), theirs()
    assert nights.convoy("results", "shared", "-o", output).returncode == 0
    assert runs_in(tmp_path) == [f"{own}-1"]
    nights.convoy("submit", *(nights.scenario(f"{n}/twin", {"a": "pack"}) for n in "ab"), "--wait")
    assert "several runs of one batch" in nights.convoy("report", "twin").stderr


def test_no_run_is_compared_with_itself(nights):
    _, batch = (night(nights, "car", f"parameters.p = {p}") for p in (1, 2))
    assert nights.convoy("compare", "--exit-code").returncode == 1
    for targets in (["car"], [batch], ["last"], [f"{batch}-1"], ["last", batch], [batch, "car"]):
        done = nights.convoy("compare", *targets, "--exit-code")
        assert done.returncode == 2 and f"{batch}-1 with itself" in done.stderr


def test_an_unanswered_rerun_advises_no_key(nights, monkeypatch):  # bug 503
    with Client(nights.dir / "profile.toml") as client:
        ask = client.session.ask

        def ask_but_lose_submissions(request, *more, **options):
            if isinstance(request, requests.Submit):
                raise Unavailable("no answer")
            return ask(request, *more, **options)

        monkeypatch.setattr(client.session, "ask", ask_but_lose_submissions)
        with pytest.raises(Unavailable, match="see with `convoy batches`"):
            client.rerun(night(nights, "again"))
        with pytest.raises(Unavailable, match="use the key"):
            client.submit(nights.scenario("again", {"a": "pack"}))


def test_an_empty_id_is_not_the_last_batch(nights):  # bug 501
    first, _ = (night(nights, "twice") for _ in range(2))
    for before in "previous", first:
        assert nights.convoy("compare", before, "--exit-code").returncode == 0
        assert nights.convoy("compare", before, "", "--exit-code").returncode == 2


@pytest.mark.heavy
@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_a_table_is_written_past_a_run_that_is_lost_on_the_way(nights, tmp_path, monkeypatch, suffix):
    batch = night(nights, "lost", more="[sweep.grid]\na.p = [1, 2, 3]")
    lost = {f"{batch}-2"}
    with Client(nights.dir / "profile.toml") as client:
        blocks_of = client.blocks_of

        def cut_off(run, step):
            yield from () if run in lost else blocks_of(run)(step)
            raise Unavailable("no broker answers")

        monkeypatch.setattr(client, "blocks_of", lambda run: partial(cut_off, run))
        with pytest.raises(Unavailable, match=f"{batch}-2"):
            client.batch_table(batch).table()
        written = client.export(batch, path := tmp_path / f"all.{suffix}")
        assert [each.rows for each in written] == [11, 0, 11] and f"{batch}-2" in written[1].error
        assert getattr(pandas, f"read_{suffix}")(path)["a.y"].tolist() == [1] * 11 + [3] * 11
        lost.update(each.run for each in written)
        assert all(each.error for each in client.export(batch, path)) and not path.exists()


def test_a_batch_is_exported_past_the_runs_whose_brokers_are_out(lab):
    pack(lab)
    lab.up(brokers=8)
    spare = {f"broker-{number}" for number in range(4, 9)}  # the directory's brokers stay
    with Client(lab.dir / "profile.toml", timeout_s=10) as client:
        sweep = lab.scenario("n", {"a": "pack"}, more=f"[sweep.grid]\na.p = {[p / 2 for p in range(160)]}")
        masters = set()
        while not spare <= masters:  # a broker that has only just started is given no runs
            batch = client.submit(sweep).batch
            masters = {run.master for runs in client.watch(batch) for run in runs}
        lab.fleet("kill", *spare)
        files, table = (client.export(batch, lab.folder / output) for output in ("out", "all.parquet"))
        missing = [each for each in files if each.error]
        assert 0 < len(missing) < len(files) == 160
        assert [each.rows for each in files] == [each.rows for each in table]
        assert (
            len(list(lab.folder.glob("out/*")))
            == sum(each.rows == 11 for each in files)
            == 160 - len(missing)
        )
        assert all(f"{each.name} ({each.run})" in each.error for each in missing)
        with pytest.raises(Unavailable):
            client.result(missing[-1].run).table()


def test_previous_before_a_run_compares_that_run_alone(nights):  # bug 2901
    old, new = (night(nights, "pair", f"parameters.limit = {limit}", GRID) for limit in (9, 1.5))
    done = nights.convoy("compare", "previous", f"{new}-1", "--json", "--exit-code")
    said = json.loads(done.stdout)
    assert [each["verdict"] for each in said["runs"]] == ["identical"]
    assert (done.returncode, said["before"], said["after"]) == (0, f"{old}-1", f"{new}-1")


def test_wait_follows_the_other_runs_to_their_end_if_one_is_deleted(nights):  # bug 2902
    with Client(nights.dir / "profile.toml") as client:
        batch = client.submit(nights.scenario("endless", {"a": "pack"}, step=1, stop=10**7, more=GRID))
        client.pause(batch)
        gone, kept = batch.runs
        next(watching := client.watch(batch))
        client.cancel(gone)
        client.wait(gone)
        client.delete(gone)
        assert [run.id for run in next(watching)] == [kept.id]
        client.cancel(kept)
        client.wait(kept)
        assert [run.state for run in next(watching)] == ["cancelled"]
        with pytest.raises(Refused, match="deleted"):
            next(watching)


def test_a_plot_ends_at_the_last_row_that_is_served(nights, monkeypatch):  # bug 2562
    query = {"id": f"{night(nights, 'plotted')}-1", "signals": '["a.y"]'}
    with Client(nights.dir / "profile.toml") as client:

        def last_step(api):
            return json.loads(api.answer(client, "/api/series", query).body)["last_step"]

        assert last_step(seen := web.Api()) == 10
        doubted = replace(client.run(query["id"]), state="failed", confirmed_step=3)
        monkeypatch.setattr(web, "_status", lambda *_: doubted)
        assert last_step(seen) == last_step(web.Api()) == 3


def after_an_outage(client, monkeypatch):
    """Each `status` finds its runs out of reach, and they are back for the next request."""
    status, away = client.status, {"state": "stalled", "saved_step": None, "waiting_for": ["the archive"]}
    monkeypatch.setattr(
        client,
        "status",
        lambda target: [run if target == run.id else replace(run, **away) for run in status(target)],
    )


def test_runs_that_were_briefly_out_of_reach_are_compared_as_they_ended(nights, monkeypatch):  # bug 3163
    batches = night(nights, "reach"), night(nights, "reach")
    with Client(nights.dir / "profile.toml") as client:
        after_an_outage(client, monkeypatch)
        (pair,) = client.compare(*batches)
        assert (pair.verdict, pair.caveats) == ("identical", [])
        assert client.explain(batches[0]).remaining_s == 0


def test_a_finished_rerun_that_was_briefly_out_of_reach_is_the_original(nights, monkeypatch):  # bug 3171
    with Client(nights.dir / "profile.toml") as client:
        (second,) = client.wait(client.rerun(night(nights, "repeated")))
        after_an_outage(client, monkeypatch)
        (third,) = client.rerun(second.batch).runs
        assert client.job(third.id).original.run == second.id


def test_a_wait_does_not_pass_a_submission_whose_failed_run_was_deleted(nights):  # bug 3164
    scenario = nights.scenario("retried", {"a": ("pack", "parameters = { limit = 1.5 }")}, more=GRID)
    with Client(nights.dir / "profile.toml") as client:
        _, failed = client.wait(batch := client.submit(scenario, key="retried"))
        client.delete(failed)
        with pytest.raises(Refused, match=f"{failed.id} was deleted"):
            client.wait(batch)
        assert [run.state for run in client.wait(batch.batch)] == ["finished"]
    done = nights.convoy("submit", scenario, "--key", "retried", "--wait")
    assert done.returncode == 1 and f"{failed.id} was deleted" in done.stderr


def test_a_wait_keeps_the_verdict_on_a_run_that_is_deleted_after_its_end(nights, monkeypatch):  # bug 3166
    batch = night(nights, "fetched", more=f'[checks.low]\nsignal = "a.y"\nmax = 1.5\n{GRID}')
    with Client(nights.dir / "profile.toml") as client:
        slow, broken = client.status(batch)

        def watch(*_):
            yield [replace(slow, state="running"), broken]
            client.delete(broken)
            yield [slow, broken]

        monkeypatch.setattr(client, "watch", watch)
        _, report = commands._wait(client, [batch], None)
        assert [run.verdict for run in report.runs] == ["passed", "broke a limit"]
        assert [run.verdict for run in client.verdicts([slow, broken]).runs] == ["passed", "not judged"]


def test_a_broker_refuses_limits_in_two_units_for_an_output_with_none(nights):  # bug 3173
    more = '[constants]\nmost = "45 degC"\n[checks.cool]\nsignal = "a.y"\nminus = "constants.most"\nmax = 0\n'
    more += '[sweep.grid]\nconstants.most = ["45 degC", "113 degF"]'
    done = nights.convoy("submit", nights.scenario("mixed", {"a": "pack"}, more=more))
    assert done.returncode == 2 and "declares no unit" in done.stderr


def test_so_does_a_report_with_later_checks(nights):  # bug 3531
    files = [
        nights.scenario(f"in-{unit}", {"a": "pack"}, more=f'[constants]\nmost = "45 {unit}"')
        for unit in ("degC", "degF")
    ]
    later = nights.write("later.toml", '[checks.cool]\nsignal = "a.y"\nminus = "constants.most"\nmax = 0\n')
    batch = json.loads(nights.convoy("submit", *files, "--wait", "--json").stdout)["batch"]
    done = nights.convoy("report", batch, "--checks", later)
    assert done.returncode == 2 and "declares no unit" in done.stderr


def test_a_paused_batch_has_no_forecast(nights):  # bug 3167
    with Client(nights.dir / "profile.toml") as client:
        batch = client.submit(nights.scenario("held", {"a": "pack"}, step=1, stop=10**7))
        client.pause(batch)
        forecast = until(lambda: "has paused" in ((now := client.explain(batch)).reason or "") and now)
        client.cancel(batch)
        client.wait(batch)
        assert forecast.finish_at is None and f"convoy resume {batch.batch}" in forecast.reason
        assert client.explain(batch).remaining_s == 0
