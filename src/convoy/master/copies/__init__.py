"""Keeps two copies of every group at work, and decides whom to blame when one goes wrong.

The *working* copy gives a group's new rows. It is always *unbroken*: it began at step 0, or went on from a
pure image, which cannot differ from that. The *second* copy gives the same rows again from the same inputs,
and only then are they saved. It may go on from any snapshot, since a wrong one can only make it differ.

The two are of different *lines*. Each line has snapshots of its own and one vote, so no computation can
confirm itself. If the working copy is lost, the second takes its place and the lines change roles. Nor can a
host confirm itself: the two must have taken no step on the same one, which their *trails* show.

    copy         What a master knows of a copy, and of a group's copies (its slot).
    roster       Makes, attaches and releases copies.
    feeder       Sends them inputs, and takes or compares their rows.
    supervisor   Replaces and moves working copies.
    seconds      Starts, feeds and replaces second copies.
    pairing      Says which of them could confirm the working copy, and `voters` which hosts can be asked.
    mishaps      Turns a copy's bad news into an event, `table` turns that into an action, and `blame` acts.
    openings     Decides whether a unit turns open, and holds the rows back until then.
    differences  The vote that follows when a copy gives another row.
"""
