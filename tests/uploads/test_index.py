"""The conditional writes of a store's index, in a directory and in a bucket."""

import os
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from msgspec.structs import replace
from uploads.minio_server import ACCESS_KEY_ID
from uploads.stores import SESSION_TOKEN

from epochfence import ConfigurationError
from epochfence.objectstore import index as store_index
from epochfence.objectstore import rebuilding
from epochfence.objectstore.client import StoreError, open_store
from epochfence.protocol.records import Term
from epochfence.protocol.uploads import StoreIndex, format_upload_name, normalize_store_url

FIRST_INDEX = StoreIndex("first")


@pytest.fixture
def store(checkpoint_url):
    return open_store(checkpoint_url, 60)


def write_versions(store, count):
    previous = None
    for version in range(count):
        index = replace(FIRST_INDEX, version=version)
        assert store_index.write_index(store, previous, index)
        previous = index
    return previous


def test_at_most_one_concurrent_write_succeeds(store):
    assert store_index.read_index(store) is None
    write_versions(store, 1)
    candidates = [replace(FIRST_INDEX, version=1, term=Term(1, i)) for i in range(8)]
    with ThreadPoolExecutor(8) as pool:
        results = list(
            pool.map(lambda i: store_index.write_index(store, FIRST_INDEX, i), candidates)
        )
    assert results.count(True) == 1
    assert store_index.read_index(store) == candidates[results.index(True)]


def test_paused_writer_does_not_succeed_with_a_deleted_version(store, monkeypatch):
    newest = write_versions(store, store_index.RETAINED_VERSION_COUNT + 3)
    assert len(store.list_names("index")) == store_index.RETAINED_VERSION_COUNT
    with monkeypatch.context() as patch:  # It has read version 0 before its pause.
        patch.setattr(store_index, "read_index", lambda _: FIRST_INDEX)
        assert not store_index.write_index(store, FIRST_INDEX, replace(FIRST_INDEX, version=1))
    assert store_index.read_index(store) == newest


def test_write_does_not_restore_a_deleted_index(store):
    write_versions(store, 1)
    store.delete_prefix("index")
    assert not store_index.write_index(store, FIRST_INDEX, replace(FIRST_INDEX, version=1))
    assert store_index.read_index(store) is None


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [(b"first", b"firsT", "is corrupt"), (b'"format":2', b'"format":3', "has format=3")],
)
def test_unreadable_index_is_an_error(store, old, new, message):
    write_versions(store, 2)
    key = "index/000000000001.json"
    store.write_object(key, store.read_object(key).replace(old, new))
    with pytest.raises(StoreError, match=message):
        store_index.read_index(store)


def test_deletion_keeps_published_and_later_uploads(store):
    orders = [(Term(1, 9), 5), (Term(2, 1), 1), (Term(2, 1), 2), (Term(2, 1), 3), (Term(3, 0), 1)]
    names = [format_upload_name(7, *order) for order in orders]
    for name in [*names, "notes"]:
        store.write_object(f"uploads/{name}/rank-0/chunk-0", b"data")
    rebuilding.delete_obsolete_uploads(store, [names[0], names[2]])
    assert set(store.list_names("uploads")) == {names[0], *names[2:], "notes"}


@pytest.mark.parametrize("fault", ["ignored", "not atomic"])
def test_store_without_conditional_writes_is_refused(s3_server, fault):
    store = open_store(s3_server.create_bucket(), 60)
    check = store_index.ConditionalWriteCheck()
    check.check_store(store, is_index_new=True)
    assert store.list_names(store_index.PROBES_PREFIX) == []
    s3_server.condition_fault = fault
    with pytest.raises(StoreError, match="does not support conditional writes"):
        check.check_store(store, is_index_new=True)


def test_store_that_rarely_races_is_refused_and_stays_refused(s3_server, monkeypatch):
    store, check = open_store(s3_server.create_bucket(), 60), store_index.ConditionalWriteCheck()
    success_counts = iter([1] * 9 + [2] + [1] * 40 + [2])
    monkeypatch.setattr(store_index, "_count_successful_probes", lambda _: next(success_counts))
    for _ in range(2):
        with pytest.raises(StoreError, match="does not support conditional writes"):
            check.check_store(store, is_index_new=True)


@pytest.mark.parametrize(("round_seconds", "expected_count"), [(0.0, 48), (0.25, 20), (2.0, 12)])
def test_new_index_gets_more_probes_on_a_fast_store(monkeypatch, round_seconds, expected_count):
    store, probes = SimpleNamespace(url="s3://bucket/job"), []
    monkeypatch.setattr(store_index, "_count_successful_probes", lambda _: probes.append(1) or 1)
    monkeypatch.setattr(store_index, "monotonic", lambda: len(probes) * round_seconds)
    store_index.ConditionalWriteCheck().check_store(store, is_index_new=True)
    assert len(probes) == expected_count


@parametrize_trigger("atomic_count", 9, 1000, "a finite probe can miss a rare race")
def test_store_that_races_after_many_atomic_writes_is_refused(s3_server, monkeypatch, atomic_count):
    store, check = open_store(s3_server.create_bucket(), 60), store_index.ConditionalWriteCheck()
    success_counts = iter([1] * atomic_count + [2])
    monkeypatch.setattr(store_index, "_count_successful_probes", lambda _: next(success_counts))
    try:
        check.check_store(store, is_index_new=True)
    except StoreError as error:
        assert "does not support conditional writes" in str(error)
    else:
        check_promise(False)


def test_errors_name_their_cause_and_no_credential(s3_server):
    with pytest.raises(StoreError, match="NoSuchBucket"):
        store_index.read_index(open_store("s3://absent-bucket/job", 60))
    store = open_store(s3_server.create_bucket(), 60)
    s3_server.refused_text = ""
    for call in (store.list_names, store.read_object, lambda key: store.write_object(key, b"x")):
        with pytest.raises(StoreError, match="SignatureDoesNotMatch") as error:
            call("key")
        assert ACCESS_KEY_ID not in str(error.value) and SESSION_TOKEN not in str(error.value)


@pytest.mark.parametrize(
    "url",
    [
        "",
        "/tmp/x",
        "file://x",
        "file:///",
        "s3://",
        "ftp://a/b",
        "s3://a/../b",
        "s3://[/b",
        "s3://a b/c",
    ],
)
def test_invalid_url_is_refused(url):
    with pytest.raises(ConfigurationError, match="checkpoint_url="):
        normalize_store_url(url)


@pytest.mark.parametrize(
    ("variable", "template", "message"),
    [
        ("AWS_ACCESS_KEY_ID", "{value}\n", "AWS_ACCESS_KEY_ID contains whitespace"),
        ("AWS_SECRET_ACCESS_KEY", "{value} ", "AWS_SECRET_ACCESS_KEY contains whitespace"),
        ("AWS_ENDPOINT_URL", "{address}", "AWS_ENDPOINT_URL must start with"),
        ("AWS_ENDPOINT_URL", "{value}/`<", "the client library has failed"),
        ("AWS_ALLOW_HTTP", "false", "needs AWS_ALLOW_HTTP=true"),
    ],
)
def test_malformed_setting_is_a_store_error(s3_server, monkeypatch, variable, template, message):
    """The library panics on most of them, and its exception is no `Exception`."""
    address = os.environ["AWS_ENDPOINT_URL"].removeprefix("http://")
    monkeypatch.setenv(variable, template.format(value=os.environ[variable], address=address))
    with pytest.raises(StoreError, match=message) as error:
        store_index.read_index(open_store(s3_server.create_bucket(), 60))
    assert ACCESS_KEY_ID not in str(error.value)


def test_url_with_a_credential_is_refused_without_repeating_it():
    with pytest.raises(ConfigurationError, match="in the environment") as error:
        normalize_store_url("s3://id:hunter2@bucket/job")
    assert "hunter2" not in str(error.value)
