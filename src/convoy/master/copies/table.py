"""What is done when something befalls a copy, by its role.

Only the working copy can fail a run by an error or a crash. Other rows than before count in every role.
"""

from enum import Enum, auto


class Role(Enum):
    """What a copy is for."""

    WORKING = auto()  # gives the group's new rows
    MOVING = auto()  # catches up on a better host, and then takes over
    SECOND = auto()  # gives the rows again, without which none is saved
    INTERIM = auto()  # does so too, until a new second copy has caught up
    RETIRED = auto()  # has been taken over from, and is kept until that is saved


class Event(Enum):
    """What can befall a copy."""

    REPEATED = auto()  # it has given more of the group's rows again
    LOST = auto()  # it is gone, through no fault of a model
    DECLINED = auto()  # its host will not have it
    TROUBLE = auto()  # it could not start, or take a step that the group has taken before
    SUSPECT = auto()  # it came from a snapshot, and failed or crashed
    IMPURE = auto()  # it came from a snapshot that is not a pure image, or is pure no more
    CUT_OFF = auto()  # it came from a snapshot, and its runner could not go on
    OPENED = auto()  # it began at step 0, and a model was about to reach outside its runner
    DIFFERED = auto()  # it gave other rows than those that have left its stage
    CONTRADICTED = auto()  # the same, or the working copy's failure, in rows that have not
    FAILED = auto()  # a model reported a failure in a new step
    CRASHED = auto()  # a model crashed or hung in a new step


class Action(Enum):
    """What the master does about it."""

    IGNORE = auto()
    LIST = auto()  # list the recovery, once it has caught up
    TAKE_OVER = auto()  # once it has nearly caught up
    REPEAT = auto()  # send it more of the released steps
    REPLACE = auto()  # release it, and start another second copy
    DROP = auto()  # release it; the group gets another if it needs one
    SHUN = auto()  # drop it, and leave its host alone for a while
    QUEUE = auto()  # shun it; after long enough, the run gives up its places and queues for all of them
    RETRY = auto()  # shun it, and show the reason while the run waits
    REPLAY = auto()  # drop it for a copy from step 0, which judges the snapshot; an image gets a second try
    FROM_0 = auto()  # drop it for a copy from step 0, and blame nothing
    OPEN = auto()  # drop it, and give that unit no more runners, unless the run ends before that step
    VOTE = auto()  # drop it for a copy of a new line, which decides who was right
    REWIND = auto()  # forget the rows that have not left the stage, and rebuild its working copies
    FAIL = auto()  # fail the run at that step, if another copy fails there too
    TREAT = auto()  # let `init_search` find out whether it is a need, a trouble or the run's failure
    STRIKE = auto()  # drop it; after enough of these in one step, fail the run


_A = Action
_ROWS = {
    #                    WORKING     MOVING        SECOND      INTERIM     RETIRED
    Event.REPEATED:     (_A.LIST,    _A.TAKE_OVER, _A.REPEAT,  _A.REPEAT,  _A.IGNORE),
    Event.LOST:         (_A.DROP,    _A.DROP,      _A.REPLACE, _A.DROP,    _A.IGNORE),
    Event.DECLINED:     (_A.QUEUE,   _A.SHUN,      _A.REPLACE, _A.DROP,    _A.IGNORE),
    Event.TROUBLE:      (_A.RETRY,   _A.SHUN,      _A.REPLACE, _A.DROP,    _A.IGNORE),
    Event.SUSPECT:      (_A.REPLAY,  _A.DROP,      _A.REPLAY,  _A.DROP,    _A.IGNORE),
    Event.IMPURE:       (_A.FROM_0,  _A.DROP,      _A.IGNORE,  _A.DROP,    _A.IGNORE),
    Event.CUT_OFF:      (_A.FROM_0,  _A.DROP,      _A.FROM_0,  _A.DROP,    _A.IGNORE),
    Event.OPENED:       (_A.OPEN,    _A.DROP,      _A.OPEN,    _A.DROP,    _A.IGNORE),
    Event.DIFFERED:     (_A.VOTE,    _A.VOTE,      _A.VOTE,    _A.VOTE,    _A.IGNORE),
    Event.CONTRADICTED: (_A.REWIND,  _A.REWIND,    _A.REWIND,  _A.DROP,    _A.IGNORE),
    Event.FAILED:       (_A.FAIL,    _A.DROP,      _A.REPLACE, _A.DROP,    _A.IGNORE),
    Event.CRASHED:      (_A.STRIKE,  _A.DROP,      _A.REPLACE, _A.DROP,    _A.IGNORE),
}  # fmt: skip

ACTIONS = {(role, event): action for event in Event for role, action in zip(Role, _ROWS[event], strict=True)}

BEFORE_ROW_0 = {event: ACTIONS[Role.WORKING, event] for event in Event} | {Event.FAILED: Action.TREAT}
"""A run's first copies are working ones, but a failure or a last strike is first treated."""
