"""Bugs that the simulators must catch. Each takes pytest's `monkeypatch`."""

import itertools

from msgspec import structs

from convoy.broker.cluster.idempotency import Tickets
from convoy.broker.directory.backlog import Stage
from convoy.broker.runs import replica_survey
from convoy.broker.runs.local_runs import LocalRuns
from convoy.host.agent import Agent
from convoy.log.engine import Engine
from convoy.log.follow import on_append
from convoy.log.logs import Logs
from convoy.log.merge import Merge
from convoy.log.messages import Trust
from convoy.log.model import Stored
from convoy.log.outbox import Outbox
from convoy.log.replica import Replica
from convoy.log.replication import Replication
from convoy.master.copies.feeder import Feeder
from convoy.master.exact.proof import Proof
from convoy.master.exact.run import ExactRun
from convoy.master.exact.sheet import Sheet
from convoy.wire.messages.requests import Ticket
from sim.disk import FakeDisk


def no_fsync(patch):
    patch.setattr(FakeDisk, "sync", lambda disk: None)


def acknowledging_before_the_fsync(patch):
    patch.setattr(Outbox, "send", Outbox.send_now)


def no_merge_at_start(patch):
    patch.setattr(Merge, "covers", lambda merge, names: True)


def no_fencing(patch):
    def follow_anyone(node, elections, peer, replica, append):
        replica.head.promised = min(replica.head.promised, append.epoch)
        on_append(node, elections, peer, replica, append)

    patch.setattr("convoy.log.follow.on_append", follow_anyone)


def voting_for_any_log(patch):
    patch.setattr(Replica, "trust", lambda *_: Trust.SURE)


def a_witness_that_passes_any_disk(patch):
    start = Engine.__init__

    def trusting(engine, name, stored, *rest):
        start(engine, name, Stored(stored.heads, stored.ledger, current=True, shelves=stored.shelves), *rest)

    patch.setattr(Engine, "__init__", trusting)


def a_status_ends_before_it_is_saved(patch):
    patch.setattr(Logs, "ended", lambda logs, log: logs.holds(log) and logs._held(log).head.end > 0)


def an_end_before_it_is_saved(patch):
    """Statuses stay true, or they would show it before a page of rows does."""
    ended, end = Logs.ended, Logs.end
    a_status_ends_before_it_is_saved(patch)
    patch.setattr(Logs, "end", lambda logs, log: end(logs, log) if ended(logs, log) else None)


def no_fencing_at_hosts(patch):
    patch.setattr(Agent, "_admits", lambda agent, run, epoch: True)


def an_input_one_step_late(patch):
    feed, inputs = Feeder.feed, Sheet.inputs

    def feed_late(feeder, copy, limit):
        with patch.context() as meanwhile:
            meanwhile.setattr(
                Sheet, "inputs", lambda sheet, group, k, count: inputs(sheet, group, k - 1, count)
            )
            feed(feeder, copy, limit)

    patch.setattr(Feeder, "feed", feed_late)


def every_copy_is_decided_afresh(patch):
    """As if requests had no tickets."""
    decide, copies = Tickets.decide, itertools.count()

    def afresh(tickets, who, request, prepare):
        ticket = Ticket(str(next(copies)), 1 << 60)
        return decide(tickets, who, structs.replace(request, ticket=ticket), prepare)

    patch.setattr(Tickets, "decide", afresh)


def a_restored_copy_gives_new_rows(monkeypatch):
    monkeypatch.setattr("convoy.master.copies.copy.Copy.is_unbroken", True)
    monkeypatch.setattr("convoy.master.run.Run._note_impure", lambda *_: False)


def one_copy_is_enough(monkeypatch):
    monkeypatch.setattr(ExactRun, "agreed_step", property(lambda run: run.ready_step))


def no_digest_check(patch):
    for module in ("master.exact.run", "host.workers.stepper"):
        patch.setattr(f"convoy.{module}.digest", lambda first_step, count, inputs: 0)


def a_proof_of_one_step_too_many(patch):
    extend = Proof.extend

    def overreach(proof):
        extend(proof)
        for marks, trial in proof._trials.items():
            marks.proven += trial.first_step <= marks.proven + 1 < trial.first_step + trial.steps

    patch.setattr(Proof, "extend", overreach)
    patch.setattr(ExactRun, "validate", lambda run: None)  # which would see it before the checker does


def silence_counts_as_nothing_to_move(patch):
    patch.setattr(replica_survey, "is_safe_on", lambda copies, brokers: True)


def a_change_ends_before_newcomers_have_the_log(patch):
    end = Replication._end_change

    def hasty(replication, replica, members, held, wished):
        end(replication, replica, members, dict.fromkeys(members.now, replica.head.length), wished)

    patch.setattr(Replication, "_end_change", hasty)
    patch.setattr(Replication, "obstacles", lambda *_: set())


def a_change_begins_whoever_has_recovered(patch):
    patch.setattr(Merge, "unready", lambda merge, names: set())


def the_worst_copy_is_kept(patch):
    def worst(copies):
        return min(sorted(copies.items()), key=lambda each: (not each[1].sets, each[1].saved))

    patch.setattr("convoy.broker.upkeep.lost_logs._keeper", worst)


def a_merge_waits_for_every_set_that_there_ever_was(patch):
    patch.setattr(Merge, "_current_sets", lambda merge: set(merge._wanted))


def lost_runs_are_not_ended(patch):
    patch.setattr(Logs, "rebuild", lambda *_: None)


def the_date_alone_decides_the_retention(patch):
    patch.setattr("convoy.broker.directory.running_time.RunningTime.held_s", lambda *_: float("inf"))


def a_run_starts_once_it_is_admitted(patch):
    class Early:
        ADMITTED = OPEN = Stage.ADMITTED

    advance = LocalRuns._advance

    def advance_early(held, run):
        with patch.context() as inner:
            inner.setattr("convoy.broker.runs.local_runs.Stage", Early)
            advance(held, run)

    patch.setattr(LocalRuns, "_advance", advance_early)
