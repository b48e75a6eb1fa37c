"""Customers and an operator who ask any broker, hedge and retry, and show the checker every answer.

Some copies of their requests arrive long after the answer.
"""

from collections import defaultdict

from msgspec import msgpack, structs
from support.front import CUSTOMER, OPERATOR, batch_of

from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from sim.checker import require

_HEDGE_S = 0.75
_LATE_S = 12.0
_decode_request, _decode_reply = (
    msgpack.Decoder(admin.AnyRequest).decode,
    msgpack.Decoder(admin.AnyReply).decode,
)


class Clients:
    def __init__(self, cluster, random, note):
        self._cluster, self._checker, self._random, self._note = cluster, cluster.checker, random, note
        self.runs = []  # those that any answer has named
        self.deleted = set()  # batches
        self.unanswered = 0  # of the requests that are repeated until they are answered
        self.late = 0  # copies that are still held back
        self.retention_days = None  # as the operator last set it
        self.has_vouched = False  # which may have suspended that setting
        self._setting = False

    def _ask(self, request, then, who=CUSTOMER):
        """One try, whose answer may never come."""
        cluster = self._cluster
        machine = self._random.choice(list(cluster.machines.values()))

        def serve():
            machine.broker.ask(who, _decode_request(msgpack.encode(request))).then(
                lambda reply: cluster.after(0.01, then, _decode_reply(msgpack.encode(reply)))
            )

        machine.process.after(0.01, serve)

    def _repeat(self, request, then, who=CUSTOMER):
        """`then` hears each answer that is not an invitation to try again: there may be several."""
        answered = False
        self.unanswered += 1

        def take(reply):
            nonlocal answered
            if not isinstance(reply, rq.Failure) or reply.refused:
                self.unanswered -= not answered
                answered = True
                then(reply)

        def attempt():
            if not answered:
                self._ask(request, take, who)
                self._cluster.after(self._random.choice([0.0, _HEDGE_S, _HEDGE_S, 3.0]), attempt)

        attempt()

    def _insist(self, request, then, who=CUSTOMER):
        """For a change. Every copy's answer must agree with the first, which alone `then` hears."""
        tickets, answers = [], []

        def issued(reply):
            tickets.append(reply.ticket)
            if len(tickets) == 1:
                copy = structs.replace(request, ticket=reply.ticket)
                self._repeat(copy, answered, who)
                if self._random.random() < 0.5:
                    self.late += 1
                    self._cluster.after(self._random.random() * _LATE_S, deliver_late, copy)

        def deliver_late(copy):
            self.late -= 1
            self._ask(copy, answered, who)

        def answered(reply):
            if isinstance(reply, rq.Failure) and not reply.refused:
                return
            answers.append((type(reply), getattr(reply, "text", None), getattr(reply, "batch", None)))
            require(answers[-1] == answers[0], f"one request was answered in two ways: {answers}")
            if len(answers) == 1:
                self._insist(request, then, who) if isinstance(reply, rq.Void) else then(reply)

        self._repeat(rq.GetTicket(), issued, who)

    def _learn(self, batch, runs):
        self._checker.accepted(batch, [run.name for run in runs])
        self.runs += [run.id for run in runs if run.id not in self.runs]

    def submit(self, scenarios, **settings):
        def answered(reply):
            if isinstance(reply, rq.Failure):
                self._note(f"refused: {reply.text}")
                fair = "could never start" in reply.text or self._is_about_deleted(reply)
                self._checker.refused([scenario.name for scenario in scenarios])
                require(fair, f"a sound batch was refused: {reply.text}")
            else:
                self._note(f"accepted {', '.join(f'{run.name} as {run.id}' for run in reply.runs)}")
                self._learn(reply.batch, reply.runs)

        self._checker.submitting(scenarios)
        self._insist(self._cluster.submission(scenarios, **settings), answered)

    def _look(self, request, check):
        def answered(reply):
            if isinstance(reply, rq.Failure):
                fair = not reply.refused or self._is_about_deleted(reply)
                require(fair, f"{request} was refused: {reply.text}")
            else:
                check(reply)

        self._ask(request, answered)

    def check_statuses(self, whole_batches):
        check_status = self._checker.asking()

        def check(reply):
            batches = defaultdict(list)
            for status in reply.runs:
                check_status(status)
                batches[status.batch].append(status)
            for batch, runs in batches.items() if whole_batches else ():
                if batch not in self.deleted:
                    self._learn(batch, runs)

        return check

    def poll(self):
        targets = self._random.sample(self.runs, min(len(self.runs), self._random.randint(0, 2)))
        self._look(rq.GetStatus(targets), self.check_statuses(whole_batches=not targets))

    def read(self):
        if self.runs:
            run = self._random.choice(self.runs)
            shown_step = self._checker.runs[run].shown_step
            first = max(self._random.choice([shown_step, shown_step + 1, shown_step // 2]), 0)
            self._look(
                rq.GetRows(run, first, self._random.choice([1, 2000])), self._checker.reading(run, first)
            )

    def cancel(self):
        if self.runs:
            run = self._random.choice(self.runs)
            self._note(f"cancel {run}")
            self._checker.runs[run].cancelled = True
            check = self.check_statuses(whole_batches=False)

            def answered(reply):
                if isinstance(reply, rq.Failure):
                    require(self._is_about_deleted(reply), f"cancelling {run} was refused: {reply.text}")
                else:
                    check(reply)

            self._insist(rq.Cancel(run), answered)

    def pause(self):
        """For a few seconds."""

        def resume(_):
            self._cluster.after(self._random.random() * 4, self._insist, rq.Pause(batch, resumes=True), done)

        def done(_):
            self.unanswered -= 1

        if self.runs:
            self._note(f"pause {(batch := batch_of(self.runs[-1:]))}")
            self.unanswered += 1
            self._insist(rq.Pause(batch), resume)

    def delete(self):
        """Mostly a batch that has been seen to end. Any other may be refused, and must then stay."""
        if not self.runs or (batch := batch_of([self._random.choice(self.runs)])) in self.deleted:
            return
        ended = all(self._checker.runs[run].shown_ended for run in self.runs if run.startswith(batch))

        def answered(reply):
            self._note(f"delete {batch}: {reply.text}")
            if isinstance(reply, rq.Failure):
                require(not ended, reply)
                self.deleted.remove(batch)
            elif asked:
                going = [run for run in lengths if run not in stood_still and not self._checker.runs[run].end]
                require(not going, f"{going} were deleted as they ran")
            asked.clear()

        def watch(looks=0):
            """No run is deleted before its end unless its log has stood still for most of a second."""
            for run, (length, since) in lengths.items():
                if (now := len(self._checker.truth[run].records)) != length:
                    lengths[run] = now, looks
                elif looks - since >= 7:
                    stood_still.add(run)
            if asked:
                self._cluster.after(0.1, watch, looks + 1)

        if ended or self._random.random() < 0.5:
            asked, stood_still = [batch], set()
            lengths = {run: (-1, 0) for run in self.runs if run.startswith(batch)}
            watch()
            self.deleted.add(batch)
            self._insist(rq.Delete(batch), answered)

    def set_retention(self):
        """One setting at a time, and each too long to delete anything."""

        def done():
            self.retention_days, self._setting = days, False

        if not self._setting:
            days, self._setting = self._random.uniform(1, 100), True
            self.operate(admin.SetRetention(days), done)

    def _is_about_deleted(self, failure):
        return "deleted" in failure.text and any(batch in failure.text for batch in self.deleted)

    def kept(self):
        return [run for run in self.runs if batch_of([run]) not in self.deleted]

    def operate(self, request, then=lambda: None):
        def answered(reply):
            self._note(f"{request}: {reply.text}")
            then()

        self._insist(request, answered, OPERATOR)

    def vouch(self, then):
        """Each broker has its own code, which the operator reads anew at every try."""

        def attempt():
            if self._cluster.live():
                self._cluster.begin(admin.Vouch(), self._random.choice(self._cluster.live()), OPERATOR).then(
                    heard
                )
            self._cluster.after(10.0, lambda: replies or attempt())

        def heard(reply):
            if not replies and not isinstance(reply, rq.Failure):
                replies.append(reply)
                self.unanswered -= 1
                self._note(f"vouched: {reply.text}")
                then()

        replies, self.has_vouched = [], True
        self.unanswered += 1
        attempt()
