"""A commit is cut short at each of its steps, and is then tried again or given up."""

import os
from contextlib import nullcontext, suppress
from functools import partial
from itertools import count

import pytest

from foresum.model.errors import NotFound, QueryError, Refused
from foresum.model.unload import (
    Allowance,
    CloseStaging,
    Destination,
    OpenStaging,
    PlaceFiles,
    PrepareFiles,
    StagedFile,
)
from foresum.tables.stores import s3
from foresum.unload.committing import close_staging, open_staging, place_files, prepare_files, using
from tests.unload.test_copy import bucket, place, pytestmark

__all__ = ["bucket", "place", "pytestmark"]


class Crash(BaseException):
    pass


@pytest.fixture
def root(tmp_path):
    return tmp_path


def attempt(destination, allowance, folder, name, files):
    staged = [StagedFile(f"{name}{n}", f"k={n}/", 1, 1) for n in range(files)]
    for file in staged:
        (folder / "file").write_text(name)
        with using(destination) as store:
            store.stage(folder / "file", file.name)
    return PrepareFiles(destination, allowance, staged, 0)


def crashes(call, after):
    steps = count()

    def dying(function):
        def step(*args, **options):
            if next(steps) >= after:
                raise Crash
            return function(*args, **options)

        return step

    with pytest.MonkeyPatch.context() as patch, suppress(Crash):
        for module, name in (s3, "_send"), (os, "rename"), (os, "fsync"):
            patch.setattr(module, name, dying(getattr(module, name)))
        call()
        return False
    return True


@pytest.mark.parametrize("then", ["retried", "taken over", "given up", "decided"])
def test_an_output_is_the_decided_attempts_or_absent(place, tmp_path, then):
    allowance = Allowance([place.url.rpartition("/")[0]], [])
    for step in count():
        destination = Destination(f"{place.url}{step}", token=f"t{step}")
        open_staging(OpenStaging(destination, allowance), tmp_path)
        first = attempt(destination, allowance, tmp_path, "a", 2)
        second = attempt(destination, allowance, tmp_path, "b", 3)
        prepare = partial(prepare_files, first, tmp_path)
        if then == "decided":
            order = PlaceFiles(destination, prepare())
            has_crashed = crashes(partial(place_files, order), step)
        else:
            has_crashed = crashes(prepare, step)
            again = {"retried": first, "taken over": second}.get(then)
            order = again and PlaceFiles(destination, prepare_files(again, tmp_path))
            assert not any(f"it is{step}/k=" in name for name in place.files())
        for _ in range(2 * bool(order)):
            place_files(order)
        close_staging(CloseStaging(destination))
        settled = place.files()
        own = [name for name in settled if name.startswith(f"it is{step}/")]
        parts = [f"{place.parent}/{name}" for name in own if name.endswith(".parquet")]
        content = b"".join(place.store.open_input_file(path).read() for path in parts)
        assert content == {"taken over": b"bbb", "given up": b""}.get(then, b"aa")
        assert bool(own) == (f"it is{step}/_SUCCESS" in own) == bool(order) and place.is_tidy()
        with pytest.raises((QueryError, Refused)):
            prepare()
        with pytest.raises(QueryError, match="cannot find what was staged"):
            attempt(destination, allowance, tmp_path, "late", 1)
        assert place.files() == settled
        if not has_crashed:
            break
    assert step > (1 if then == "decided" else 5)


def test_a_plan_that_was_refused_is_never_carried_out(tmp_path):
    out, allowance = tmp_path / "out", Allowance([str(tmp_path)], [])
    destination = Destination(str(out), token="t")
    open_staging(OpenStaging(destination, allowance), tmp_path)
    plan = prepare_files(attempt(destination, allowance, tmp_path, "a", 2), tmp_path)
    (out / "theirs").mkdir(parents=True)
    for folder in out / "theirs", out:
        with pytest.raises(Refused):
            place_files(PlaceFiles(destination, plan))
        folder.rmdir()
    close_staging(CloseStaging(destination))
    with pytest.raises(NotFound):
        place_files(PlaceFiles(destination, plan))
    assert not list(tmp_path.iterdir())


def test_a_disk_that_fills_as_the_staging_is_made_keeps_no_folder(tmp_path, monkeypatch):
    def fail(_):
        raise OSError(28, "No space left on device")

    monkeypatch.setattr("pathlib.Path.touch", fail)
    order = OpenStaging(Destination(f"{tmp_path}/a/b", token="t"), Allowance([str(tmp_path)], []))
    with pytest.raises(QueryError, match="No space"):
        open_staging(order, tmp_path)
    assert not list(tmp_path.iterdir())


def test_a_store_that_denies_copies_fails_the_job_before_its_decision(place, tmp_path, monkeypatch):
    def deny(*_):
        raise PermissionError("AccessDenied")

    monkeypatch.setattr(s3, "copy", deny)
    allowance = Allowance([place.url.rpartition("/")[0]], [])
    destination = Destination(place.url, token="denied")
    open_staging(OpenStaging(destination, allowance), tmp_path)
    order = attempt(destination, allowance, tmp_path, "a", 1)
    with pytest.raises(QueryError, match="Denied") if s3.is_url(place.url) else nullcontext():
        prepare_files(order, tmp_path)
