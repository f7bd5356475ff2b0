"""The object store's client and lock, against SeaweedFS."""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest
from obstore.exceptions import GenericError

from rookfl.storage import object_lock, objects
from rookfl.storage.object_lock import ObjectLock
from rookfl.storage.objects import PART_SIZE, DamagedObjectError, ObjectStore
from rookfl.system.errors import ObjectStoreError
from testkit.object_store import SLOW_BODY_SECONDS


def test_objects_are_written_listed_and_deleted_across_pages(s3_url, s3_proxy):
    store, keys = ObjectStore(s3_url), [f"a/{index}" for index in range(1001)]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda key: store.write_object(key, b""), [*keys, "a/b/c", "ab/c"]))
    assert store.list_objects("a").keys() == {*keys, "a/b/c"}
    assert any("continuation-token" in path for _, path in s3_proxy.requests)
    assert store.list_objects("a", is_recursive=False).keys() == set(keys)
    store.delete_objects([*keys, "a/b/c", "absent"])
    store.delete_objects([])
    assert not store.has_objects("a") and store.has_objects("")
    assert store.read_object("a/0") is None
    assert store.read_object("ab/c").content == b""


def test_listing_is_complete_after_a_deletion_that_empties_a_page_of_directories(s3_url):
    store, keys = ObjectStore(s3_url), [f"a/{index:04}/b" for index in range(1010)]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda key: store.write_object(key, b""), keys))
    store.delete_objects(keys[:-5])
    assert store.has_objects("a")
    assert store.list_objects("").keys() == set(keys[-5:])


def test_interrupted_multipart_upload_leaves_the_earlier_object(s3_url, s3_proxy, monkeypatch):
    store, content = ObjectStore(s3_url), random.Random(0).randbytes(2 * PART_SIZE + 1)
    store.write_object("model", content)
    s3_proxy.select_fault = lambda method, path: "partNumber=2" in path and "unavailable"
    monkeypatch.setattr(objects, "RETRY_SECONDS", 0)
    with pytest.raises(ObjectStoreError, match="cannot write model"):
        ObjectStore(s3_url).write_object("model", bytes(len(content)))
    assert store.read_object("model").content == content


@pytest.mark.parametrize("size", [1, PART_SIZE + 1])
def test_conditional_write_succeeds_once_and_survives_a_lost_response(s3_url, s3_proxy, size):
    store, etag = ObjectStore(s3_url), None
    for content in (b"a" * size, b"b" * size):
        faults = iter(["lost_response"])
        s3_proxy.select_fault = lambda method, path, faults=faults: next(faults, None)
        assert store.replace_object("record", content, etag)
        assert not store.replace_object("record", b"other", etag)
        stored_content, etag = store.read_object("record")
        assert stored_content == content


@pytest.mark.parametrize(("fault", "cause"), [("unavailable", "503"), ("stall", "TimedOut")])
def test_failure_names_the_store(s3_url, s3_proxy, monkeypatch, fault, cause):
    monkeypatch.setattr(objects, "TIMEOUT_SECONDS", 0.5 if fault == "stall" else 30)
    monkeypatch.setattr(objects, "RETRY_SECONDS", 0)
    s3_proxy.select_fault = lambda method, path: fault
    with pytest.raises(ObjectStoreError, match=f"object store {s3_url}: cannot read a: .*{cause}"):
        ObjectStore(s3_url).read_object("a")


def test_404_of_a_gateway_is_not_an_absent_object(s3_url, s3_proxy):
    store = ObjectStore(s3_url)
    assert store.read_object("a") is None
    s3_proxy.select_fault = lambda method, path: "no_route"
    with pytest.raises(ObjectStoreError, match="404"):
        store.read_object("a")


@pytest.mark.parametrize(("fault", "size"), [("slow_body", 40), ("short_body", 30_000)])
def test_read_continues_while_it_progresses(s3_url, s3_proxy, monkeypatch, fault, size):
    content = random.Random(0).randbytes(size)
    ObjectStore(s3_url).write_object("a", content)
    monkeypatch.setattr(objects, "TIMEOUT_SECONDS", 0.75 * SLOW_BODY_SECONDS)
    monkeypatch.setattr(objects, "RETRY_SECONDS", 0)
    s3_proxy.select_fault = lambda method, path: fault
    assert ObjectStore(s3_url).read_object("a").content == content


def test_object_is_damaged_only_if_the_store_delivers_another(s3_url, s3_proxy, monkeypatch):
    monkeypatch.setattr(objects, "RETRY_SECONDS", 0)
    store = ObjectStore(s3_url)
    for key in "ab":
        store.write_object(key, b"content")
    s3_proxy.select_fault = lambda method, path: path.endswith("/a") and "no_body"
    with pytest.raises(DamagedObjectError):
        store.read_object("a")
    s3_proxy.select_fault = lambda method, path: "?" not in path and "no_body"
    with pytest.raises(ObjectStoreError) as raised:
        store.read_object("a")
    assert not isinstance(raised.value, DamagedObjectError)


def test_damaged_lock_expires(s3_url, s3_server, monkeypatch):
    monkeypatch.setattr(objects, "RETRY_SECONDS", 0)
    monkeypatch.setattr(object_lock, "LEASE_SECONDS", 1)
    store, content = ObjectStore(s3_url), random.randbytes(32)
    store.write_object("other", b"content")
    store.write_object("lock", content)
    s3_server.flip_bit(content)
    with (lock := ObjectLock(store, "lock")).hold_lease():
        lock.renew_lease()


@pytest.mark.parametrize(
    ("name", "template"),
    [
        ("AWS_ACCESS_KEY_ID", "key\n"),
        ("AWS_SECRET_ACCESS_KEY", "secret\r"),
        ("AWS_SESSION_TOKEN", "token\r\n"),
        ("AWS_REGION", "us-east-1\n"),
        ("AWS_ENDPOINT_URL", "{address}"),
        ("AWS_ENDPOINT_URL", "http://{address} "),
    ],
)
def test_invalid_variable_is_named(s3_url, s3_proxy, monkeypatch, name, template):
    monkeypatch.setenv(name, template.format(address=s3_proxy.address))
    store = ObjectStore(s3_url)
    with pytest.raises(ObjectStoreError, match=f"{name} is invalid"):
        store.write_object("a", b"")
    assert s3_proxy.requests == []


def test_invalid_listing_raises_a_short_error(s3_url, s3_proxy):
    store = ObjectStore(s3_url)
    for index in range(5):
        store.write_object(f"a/{index}", b"")
    s3_proxy.select_fault = lambda method, path: "wrong_bytes"
    with pytest.raises(ObjectStoreError, match="invalid list response") as raised:
        store.list_objects("a")
    assert len(str(raised.value)) < 1200


def test_failed_request_for_instance_credentials_names_the_variables(s3_url):
    store, message = ObjectStore(s3_url), "Error performing PUT http://127.0.0.1/latest/api/token"
    store._reader = Mock(get=Mock(side_effect=GenericError(message)))
    with pytest.raises(ObjectStoreError, match="no credentials: set AWS_ACCESS_KEY_ID"):
        store.read_object("a")


def test_stopped_server_is_named(s3_url, s3_proxy, monkeypatch):
    monkeypatch.setattr(objects, "RETRY_SECONDS", 0)
    s3_proxy.shutdown()
    s3_proxy.server_close()
    with pytest.raises(ObjectStoreError, match=f"{s3_url}.*{s3_proxy.address}.*refused"):
        ObjectStore(s3_url).read_object("a")


@pytest.mark.parametrize(
    "url", ["s3://", "s3:///a", "s3://key:secret@b/a", "s3://b/../a", "s3://b//a", "s3://b/a?x=1"]
)
def test_invalid_url_is_refused(s3_proxy, url):
    with pytest.raises(ObjectStoreError, match="expected s3://BUCKET/PREFIX"):
        ObjectStore(url)


def test_lock_excludes_other_owners(s3_url, monkeypatch):
    monkeypatch.setattr(object_lock, "_POLLS_PER_LEASE", 5000)
    store = ObjectStore(s3_url)
    store.write_object("counter", b"0")

    def increment_counter(_):
        with ObjectLock(store, "lock").hold_lease():
            store.write_object("counter", b"%d" % (int(store.read_object("counter").content) + 1))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(increment_counter, range(12)))
    assert store.read_object("counter").content == b"12"


def test_lock_is_not_awaited_if_every_conditional_write_fails(s3_url, monkeypatch):
    monkeypatch.setattr(object_lock, "LEASE_SECONDS", 1)
    monkeypatch.setattr(ObjectStore, "replace_object", lambda *arguments: False)
    lock = ObjectLock(ObjectStore(s3_url), "lock")
    with pytest.raises(ObjectStoreError, match="refuses conditional writes"), lock.hold_lease():
        pass


def test_lease_expires_only_without_renewals(s3_url, monkeypatch):
    monkeypatch.setattr(object_lock, "LEASE_SECONDS", 3)
    first, second = (ObjectLock(ObjectStore(s3_url), "lock") for _ in range(2))
    with ThreadPoolExecutor(1) as pool, first.hold_lease(), contextlib.ExitStack() as stack:
        acquisition = pool.submit(stack.enter_context, second.hold_lease())
        time.sleep(4)
        assert not acquisition.done()
        with monkeypatch.context() as patch:
            patch.setattr(first, "renew_lease", lambda: None)
            acquisition.result()
        with pytest.raises(ObjectStoreError, match="taken by another command"):
            first.renew_lease()
        second.renew_lease()
