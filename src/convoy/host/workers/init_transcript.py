"""What a new run's copy was asked and has answered as it initialised.

A master that takes over, or whose link broke, asks the same again. So a slow start is not made twice.
"""

from collections.abc import Callable

from convoy.scenario.semantics.initialisation import Care
from convoy.wire.messages.stepping import Exchange, Failed, Reading


class Transcript:
    """The first answer is to Start, and each further one to an Exchange."""

    def __init__(self, care: Care, tell: Callable[[Reading | Failed], None]) -> None:
        self.care = care
        self.is_complete = False  # the copy has gone on to its steps, so it can be asked nothing new
        self._tell = tell
        self._questions: list[Exchange] = []
        self._answers: list[Reading | Failed] = []
        self._asked = self._told = 0  # in this turn

    def resume(self) -> None:
        self._asked = self._told = 0
        self._tell_due()

    @property
    def expected(self) -> Exchange | None:
        """The question that came next in an earlier turn."""
        return self._questions[self._asked] if self._asked < len(self._questions) else None

    def allows(self, question: Exchange) -> bool:
        return question == self.expected if self.expected else not self.is_complete

    @property
    def owes_answer(self) -> bool:
        return len(self._answers) <= len(self._questions)

    def note_question(self, question: Exchange) -> None:
        if not self.expected:
            self._questions.append(question)
        self._asked += 1
        self._tell_due()

    def note_answer(self, answer: Reading | Failed) -> None:
        self._answers.append(answer)
        self._tell_due()

    def _tell_due(self) -> None:
        while self._told < min(self._asked + 1, len(self._answers)):
            self._told += 1
            self._tell(self._answers[self._told - 1])
