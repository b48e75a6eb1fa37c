"""Keeps instances apart from each other and from their host.

`sharing` tells from a model's imports whether its units may share a process. `isolate` gives each unit its
own files. Any model that could reach further gets a process, which `confinement` puts in namespaces: it has
its own folders and network, and the host's files are read-only. Its owner's policy opens paths and servers.

`calls` notes what an instance tries to reach beyond that, so that no model goes on without its licence server
unnoticed. `child_programs` ends the programs that it has started.

A host's trouble must change no row. Brief trouble hits one copy of a group, which the master outvotes.
Lasting trouble could hit every copy, so it ends the instance: `trouble` does that for a call that fails, and
`full_disks` for a disk with no room. Neither changes what a model sees on a sound host.
"""
