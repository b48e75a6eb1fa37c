"""A process that is forked while another of its threads fetches a shared table."""

import os
import signal
import threading
from types import SimpleNamespace

from support import toys

from convoy.scenario.resolve.resolver import resolve
from convoy.wire.formats.records import Job
from convoy.wire.formats.shared_tables import NOTHING
from convoy.wire.jobs.fetch_job import completed


def test_the_child_gets_a_table_too():  # bug 5343
    plan = resolve(toys.ring(["ash"], 1), [toys.interface("ash")])
    job = Job("forked-1", "forked", "korvath", plan, 0.0, shared={"cycle": 0})
    is_asking, may_answer = threading.Event(), threading.Event()

    def fetch(wait):
        session = SimpleNamespace(ask=lambda *_: (wait(), SimpleNamespace(numbers=NOTHING))[1])
        completed(session, job.id, job)

    thread = threading.Thread(target=fetch, args=[lambda: (is_asking.set(), may_answer.wait())])
    thread.start()
    is_asking.wait()
    if not (child := os.fork()):
        try:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(60)
            fetch(lambda: None)
            os._exit(0)
        finally:
            os._exit(1)
    may_answer.set()
    thread.join()
    assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == 0
