# 1830: A weak host is emptied and filled in turn

**Fixed.** A host with half its cores' speed lost most of its groups, got them all back two minutes later, and lost them again. Thousands of units moved in a night, and nothing was lost.
It now keeps what it can serve. [The journal](../placement-and-moves.md#a-weak-host-was-emptied-and-filled-in-turn) has the rules and figures.

**Tests.** Two in `tests/master/test_moves.py` name this number.
