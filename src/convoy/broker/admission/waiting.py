"""Finds those of a batch's waiting runs that can do without certain suppliers or models."""

from collections import defaultdict
from collections.abc import Set
from itertools import islice

import numpy as np

from convoy.broker.directory.backlog import Backlog, Stage
from convoy.broker.directory.batches import Later
from convoy.master.placement import needs


class Waiting:
    """An index of one batch. Runs with the same units form a class."""

    def __init__(self, later: Later) -> None:
        classes: dict[bytes, int] = {}
        self._users: defaultdict[str, list[int]] = defaultdict(list)  # by need: the classes that have it
        for kind in later.kinds:
            if (units := bytes(kind.units)) not in classes:
                classes[units] = len(classes)
                for need in needs.of_run(kind.models.values()):
                    self._users[need].append(classes[units])
        self.needs = frozenset(self._users)
        self._classes = len(classes)
        self._class_of = np.array([classes[bytes(kind.units)] for kind in later.kinds])[later.kind_of]

    def first(self, backlog: Backlog, count: int, without: Set[str]) -> list[int]:
        """The indexes of the first waiting runs that have none of these needs."""
        if count <= 0 or any(len(self._users[need]) == self._classes for need in without):
            return []
        if not without:
            return list(islice(backlog.at(Stage.WAITING), count))
        is_free = np.ones(self._classes, bool)
        for need in without:
            is_free[self._users[need]] = False
        offset = len(backlog.stages) - len(self._class_of)
        waits = np.frombuffer(backlog.stages, np.uint8, offset=offset) == Stage.WAITING.value
        return [offset + int(each) for each in np.flatnonzero(waits & is_free[self._class_of])[:count]]
