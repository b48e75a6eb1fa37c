"""What a customer's terminal shows of the logs of a group's copies."""

from types import SimpleNamespace

from convoy.host import own_logs
from convoy.host.base.worker_messages import OUTPUT


def copies(folder, *names):
    logs, spec = own_logs.OwnLogs(), SimpleNamespace(units=[SimpleNamespace(name="c")])
    for name in names:
        (folder / name).mkdir()
        logs.follow(SimpleNamespace(copy=name, run="r", spec=spec), folder / name)
    return logs, *(folder / name / OUTPUT for name in names)


def test_each_whole_line_is_shown_once_by_whichever_copy_leads(tmp_path, capsys):
    logs, first, second = copies(tmp_path, "a", "b")
    for file, text in (first, "1\n2"), (second, "1\n22\n\x1b3\n"), (first, "1\n22\n\x1b3\nlast"):
        file.write_text(text)
        logs.show_new()
    logs.end("a")
    assert capsys.readouterr().err.splitlines() == ["r c: 1", "r c: 22", "r c: \\x1b3", "r c: last"]


def test_a_flood_is_cut_short_but_its_end_is_shown_with_a_failure(tmp_path, capsys):
    logs, *files = copies(tmp_path, "a", "b")
    for file in files:
        file.write_text("".join(f"line {number}\n" for number in range(50_000)))
    logs.show_new()
    assert len(capsys.readouterr().err.splitlines()) == own_logs.MOST_LINES + 1
    for name in "ab":
        logs.show_failure(name, "it broke")
    said = capsys.readouterr().err
    assert said.endswith("r c: line 49999\nr c: failed: it broke\n") and said.count("it broke") == 1
