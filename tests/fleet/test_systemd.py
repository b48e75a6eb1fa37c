"""The unit of a host that joined by invitation."""

import shlex
import shutil
import subprocess
import sys

from support.supplier import host_config

from convoy.fleet import systemd


def test_it_runs_the_agent_from_any_folder_and_keeps_secrets_out_of_the_unit(tmp_path, monkeypatch):
    home = tmp_path / "100% $HOME made"
    monkeypatch.setenv("HTTPS_PROXY", "http://ann:secret@proxy.test:3128")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "for another tool")
    unit = systemd.write_for_invited_host(host_config(home), home / "host.toml")
    (line,) = [line for line in unit.read_text().splitlines() if line.startswith("ExecStart=")]
    words = shlex.split(line.removeprefix("ExecStart="))
    config = f"{tmp_path}/100%% $$HOME made/host.toml"
    assert (unit.name, words) == (
        "convoy-voltcell-1.service",
        [sys.executable, "-m", "convoy", "host", "--config", config],
    )
    environment = home / "host.env"
    assert (
        "secret" not in unit.read_text().replace(str(tmp_path), "")
        and environment.stat().st_mode & 0o077 == 0
    )
    assert "ann:secret" in environment.read_text() and "AWS" not in environment.read_text()
    if shutil.which("systemd-analyze"):
        done = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True, text=True)
        assert (done.returncode, done.stderr) == (0, "")

    unit.write_text("edited")
    assert systemd.write_for_invited_host(host_config(home), home / "host.toml") is None
    assert unit.read_text() == "edited"
