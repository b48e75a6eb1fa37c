"""The process that judges a broker's share of the runs, as errands: see `wire.jobs.child`."""

import sys
import threading
from functools import partial
from pathlib import Path
from weakref import WeakValueDictionary

import msgspec
from msgspec import Raw

from convoy.errors import ConvoyError, Refused
from convoy.judge.evaluation import judge
from convoy.judge.notes import NoteStore
from convoy.judge.unstarted import Unstarted
from convoy.wire.formats.records import Job
from convoy.wire.jobs.child import Session, serve
from convoy.wire.jobs.fetch_job import completed, fetch_job
from convoy.wire.jobs.fetch_rows import stream
from convoy.wire.messages.requests import GetRows, Rows
from convoy.wire.messages.verdicts import Case, Judgement

_THREADS = 4  # so that a long run holds up no other, and the broker reads one page while another is decoded
_NICENESS = 10
_decode_job = msgspec.msgpack.Decoder(Job | None).decode


class _Judge:
    """Answers the broker's errands."""

    def __init__(self, store: NoteStore) -> None:
        self._store = store
        self._locks: WeakValueDictionary[str, threading.Lock] = WeakValueDictionary()
        self._locking = threading.Lock()

    def answer(self, session: Session, task: Raw) -> Judgement | list[Judgement | None]:
        """To a list of cases, the judgements that it has at hand."""
        case = msgspec.msgpack.decode(task, type=Case | list[tuple[Case, Raw]])
        if isinstance(case, list):
            unstarted = Unstarted()
            return [self._at_hand(session, unstarted, *each) for each in case]
        with self._locking:
            lock = self._locks.setdefault(case.run, threading.Lock())
        try:
            with lock:
                return self._judge(session, case)
        except ConvoyError as error:
            return Judgement(error=str(error), refused=isinstance(error, Refused))

    def _at_hand(self, session: Session, unstarted: Unstarted, case: Case, encoded: Raw) -> Judgement | None:
        """Only a run that has no row yet comes with its job. Decoding all at once takes twice as long."""
        if (job := _decode_job(encoded)) is None:
            return found if isinstance(found := self._store.load(case), Judgement) else None
        try:
            return unstarted.judge(case, completed(session, case.run, job).plan)
        except ConvoyError:
            return None  # it is then asked for by itself, and that answer has the error

    def _judge(self, session: Session, case: Case) -> Judgement:
        if isinstance(notes := self._store.load(case), Judgement):
            return notes
        plan = fetch_job(session, case.run).plan
        blocks = partial(stream, lambda step: session.ask(GetRows(case.run, step), Rows))
        try:
            judgement = judge(case, plan, blocks, notes)
        except ConvoyError:
            self._store.save(case, None, notes)
            raise
        self._store.save(case, None if judgement.error else judgement, notes)
        return judgement


if __name__ == "__main__":
    serve(_Judge(NoteStore(Path(sys.argv[1]))).answer, _THREADS, _NICENESS)
