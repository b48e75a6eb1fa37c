"""The broker's own scheduler."""

from convoy.broker.tasks import Tasks


def test_a_waiter_that_raises_strands_no_other_coroutine():
    crashes = []
    tasks = Tasks(lambda: None, crashes.append, now_s=0.0)

    async def give(value):
        return value

    tasks.spawn(give(0)).then(lambda value: 1 / value)
    other = tasks.spawn(give(1))
    tasks.run(0.0)
    assert other.value == 1
    assert [type(error) for error in crashes] == [ZeroDivisionError]
