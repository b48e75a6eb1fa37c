"""What a customer is told when a supplier replaces a model's file."""

import hashlib

from support.lab import Y
from support.waiting import until


def notes(lab, command, *options, unit="m"):
    done = lab.convoy(command, lab.scenario("ci", {"a": unit}), *options)
    assert not done.returncode, done.stderr
    return " ".join((done.stdout + done.stderr).split())


def test_a_run_says_if_its_build_is_outdated_pinned_or_dead(lab):  # bugs 4044 and 4045
    path = lab.fmu("m", [Y], step="R[2] = 1;")
    old = hashlib.sha256(path.read_bytes()).hexdigest()[:12]
    lab.up()
    assert "build" not in notes(lab, "submit", "--wait")
    path.write_bytes(b"half a file")  # which never becomes a build, so this is no race
    assert f"build {old} of s/m was not current" in notes(lab, "submit", "--wait")
    assert lab.columns("ci")["a.y"][-1] == 1
    lab.fmu("m", [Y], step="return 3;")
    (host,) = lab.dir.glob("nodes/s-*/host.toml")
    until(lambda: "completes no step" in lab.convoy("host", "status", "--config", host).stdout)
    assert f"build {old} of s/m was not current" in notes(lab, "submit", "--wait")
    path.unlink()
    until(lambda: "completes no step" not in lab.convoy("host", "status", "--config", host).stdout)
    lab.fmu("m", [Y], step="return 3;")
    until(lambda: "failed before its first step ended" in notes(lab, "check"))
    said = notes(lab, "check", unit=("m", f'version = "{old}"'))
    assert f"build {old} of s/m is pinned" in said and "failed" not in said
