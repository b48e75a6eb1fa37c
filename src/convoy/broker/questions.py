"""Which part of a broker answers each question that another broker may ask."""

from dataclasses import dataclass

from convoy.broker.admission import admitter
from convoy.broker.cluster.context import Cluster
from convoy.broker.restore.startup_check import StartupCheck
from convoy.broker.runs import replica_survey, successors, survival
from convoy.broker.runs.local_runs import LocalRuns
from convoy.broker.runs.local_status import Reporter
from convoy.broker.runs.saved_inputs import InputService
from convoy.broker.runs.seats import SeatRequests
from convoy.broker.runs.verdicts import Verdicts
from convoy.broker.upkeep import (
    lost_logs,
    reading_back,
)
from convoy.broker.upkeep.slowness import Slowness
from convoy.wire.messages import peers as peer_wire
from convoy.wire.messages.peers import Question


@dataclass(frozen=True)
class Answerers:
    cluster: Cluster
    held: LocalRuns
    reporter: Reporter
    inputs: InputService
    verdicts: Verdicts
    seats: SeatRequests
    startup_check: StartupCheck
    slowness: Slowness

    async def answer(self, question: Question) -> object:
        cluster, held = self.cluster, self.held
        match question:
            case peer_wire.Survey():
                return await self.reporter.survey(question)
            case peer_wire.AwaitEnds():
                return await held.await_ends(question.runs, question.wait_s)
            case peer_wire.Glance():
                return await admitter.answer(cluster, held, question)
            case peer_wire.ReadRows():
                return await held.reader.read_rows(question)
            case peer_wire.ReadInputs():
                return await self.inputs.read(question)
            case peer_wire.ReadJob():
                return held.reader.read_job(question)
            case peer_wire.ReadEnded():
                return successors.read_ended(cluster, question)
            case peer_wire.ReadExchange():
                return held.reader.read_exchange(question)
            case peer_wire.Judge():
                return await self.verdicts.judge(question.case)
            case peer_wire.Recall():
                return await self.verdicts.known_here(question.cases)
            case peer_wire.ReadTable():
                return held.tables.read(question)
            case peer_wire.ReadBack():
                return await reading_back.read_back(cluster, question)
            case peer_wire.ReadArchived():
                return await cluster.archive.lend(question)
            case peer_wire.Store():
                return await held.store(question)
            case peer_wire.Propose():
                return await cluster.directory_log.serve(question)
            case peer_wire.Census():
                return await replica_survey.answer(cluster, question)
            case peer_wire.Rebuild():
                return await lost_logs.answer(cluster, question)
            case peer_wire.FindExposure():
                return await survival.answer(cluster, question)
            case peer_wire.AskSeats():
                return self.seats.answer(question)
            case peer_wire.GetDoubt():
                return self.startup_check.answer()
            case peer_wire.TakeVouching():
                cluster.logs.vouch()
                return True
            case peer_wire.ReadStopwatch():
                return cluster.clock.stopwatch()
            case peer_wire.GetDelays():
                return self.slowness.delays(question.watch)
