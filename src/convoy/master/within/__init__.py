"""Gets the package `convoy.within` its answers from scouts, and keeps what it has accepted in the log.

Real units never go back, and a span's rounds can only be repeated from its start. So the real units wait at
that start until the whole span is accepted and in the log. A new master repeats at most that one span.

A costly unit would then keep all the others waiting while it takes the span. So its scout goes on into the
next one, and the real unit catches up beside it, by one ration of steps with each guess.
"""
