"""The suite ends and frees its disk space, whatever fails."""

import pytest
from jobs.job import PYTHON_PATH


@pytest.fixture
def run_tests(pytester, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", PYTHON_PATH)

    def run_source(source, *options):
        pytester.makepyfile(source)
        return pytester.runpytest_subprocess("-p", "jobs.resource_limits", *options, timeout=90)

    return run_source


def test_cleanup_after_a_timeout_also_times_out(run_tests):
    source = """
        import time, pytest

        @pytest.fixture
        def hanging_teardown():
            yield
            time.sleep(600)

        def test_hang(hanging_teardown):
            try:
                time.sleep(600)
            finally:
                time.sleep(600)
    """
    run_tests(source, "--timeout=3", "--tb=no").assert_outcomes(failed=1, errors=1)


def test_only_failed_tests_keep_files_and_only_small_ones(run_tests, pytester):
    source = """
        import pytest
        from jobs import resource_limits

        resource_limits.MAX_TEST_DISK_MIB = 5

        @pytest.fixture(autouse=True)
        def write_files(tmp_path, request):
            for name in (f"{request.node.name}.log", "checkpoint.data"):
                (tmp_path / name).write_bytes(b"x" * (2 << 20))
            yield
            assert request.node.name != "test_teardown"

        def test_pass(): pass
        def test_teardown(): pass
        def test_fail(): assert False
        def test_large(tmp_path): (tmp_path / "update.data").write_bytes(b"x" * (3 << 20))

        @pytest.mark.xfail
        def test_expected(): assert False
    """
    result = run_tests(source)
    result.assert_outcomes(passed=3, failed=1, errors=2, xfailed=1)
    result.stdout.fnmatch_lines(["*tmp_path holds 7 MiB*"])
    retained = {path.name for path in pytester.path.rglob("*") if path.suffix in (".log", ".data")}
    assert retained == {"test_teardown.log", "test_fail.log", "test_large.log"}
