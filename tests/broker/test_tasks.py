"""The broker's own scheduler."""

from convoy.broker.base.tasks import Crashed, Tasks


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


def test_those_who_wait_for_a_coroutine_that_crashes_are_told():
    crashes, told = [], []
    tasks = Tasks(lambda: None, crashes.append, now_s=0.0)

    async def divide():
        return 1 / 0

    async def pass_on():
        return await tasks.spawn(divide())

    async def wait(awaited):
        try:
            await awaited
        except Crashed:
            told.append(True)

    middle = tasks.spawn(pass_on())
    tasks.spawn(wait(middle))
    tasks.spawn(wait(tasks.within(middle, 100.0)))
    while tasks.run(0.0):
        pass
    assert told == [True, True]
    assert [type(error) for error in crashes] == [ZeroDivisionError]
