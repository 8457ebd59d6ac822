"""Known issues of the integrations' file writes."""

from frameworks.test_output import interrupt_overwrite, read_steps
from jobs.known_issues import check_promise, mark_known_issue


@mark_known_issue("the files of an existing directory are renamed one by one")
def test_interrupted_overwrite_leaves_the_files_of_one_step(tmp_path, monkeypatch):
    interrupt_overwrite(tmp_path / "last", monkeypatch)
    check_promise(len(steps := read_steps(tmp_path / "last")) == 1, steps)
