"""Only the hindmost runs of a batch keep their scouts' priority."""

from types import SimpleNamespace

from convoy.master.hindmost import Hindmost


def job(run, batch="night"):
    return SimpleNamespace(id=run, batch=batch)


def at_steps(*steps):
    hindmost = Hindmost()
    for run, step in enumerate(steps):
        hindmost.note_step(job(run), step, 10.0)
    return hindmost


def keepers(*steps, has_given_way=False):
    hindmost = at_steps(*steps)
    return [step for run, step in enumerate(steps) if not hindmost.gives_way(job(run), step, has_given_way)]


def test_a_quarter_keep_it_and_level_runs_all_do():
    assert keepers(80, 10, 70, 20, 60, 30, 50, 40) == [10, 20]
    assert keepers(2, 1) == keepers(1) == [1]
    assert keepers(5, 5, 5, 5) == [5, 5, 5, 5]


def test_only_the_very_last_takes_it_back_within_a_span():
    assert keepers(80, 10, 70, 20, 60, 30, 50, 40, has_given_way=True) == [10]


def test_a_run_gives_way_neither_to_another_batch_nor_to_its_own_last_report():
    hindmost = at_steps(10)
    assert not hindmost.gives_way(job("other", "day"), 99, False)
    assert not hindmost.gives_way(job(0), 99, False)


def test_a_run_that_has_ended_or_stalls_is_forgotten():
    hindmost, gave_way = at_steps(10), []
    for now_s in range(11, 16):
        hindmost.note_step(job("leader"), 99, now_s)
        gave_way.append(hindmost.gives_way(job("leader"), 99, True))
    assert gave_way == [True, True, True, False, False]
