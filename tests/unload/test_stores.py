"""A commit is cut short at each of its steps, and is then tried again or given up."""

import os
from contextlib import suppress
from itertools import count

import pytest

from foresum.model.errors import QueryError
from foresum.model.unload import (
    Allowance,
    CloseStaging,
    CommitFiles,
    Destination,
    OpenStaging,
    StagedFile,
)
from foresum.tables.stores import s3
from foresum.unload.committing import close_staging, commit_files, open_staging, using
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
    return CommitFiles(destination, allowance, staged, 0)


def crashes(order, folder, after):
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
        commit_files(order, folder)
        return False
    return True


@pytest.mark.parametrize("then", ["retried", "taken over", "given up"])
def test_an_output_is_one_attempts_or_absent(place, tmp_path, then):
    allowance = Allowance([place.url.rpartition("/")[0]], [])
    for step in count():
        destination = Destination(f"{place.url}{step}", token=f"t{step}")
        open_staging(OpenStaging(destination, allowance), tmp_path)
        first = attempt(destination, allowance, tmp_path, "a", 2)
        second = attempt(destination, allowance, tmp_path, "b", 3)
        has_crashed = crashes(first, tmp_path, step)
        again = {"retried": first, "taken over": second}.get(then)
        receipt = again and commit_files(again, tmp_path)
        close_staging(CloseStaging(destination))
        settled = place.files()
        own = [name for name in settled if name.startswith(f"it is{step}/")]
        parts = [f"{place.parent}/{name}" for name in own if name.endswith(".parquet")]
        content = b"".join(place.store.open_input_file(path).read() for path in parts)
        assert content in ([b"aa", b"bbb"] if receipt or own else [b""])
        assert not receipt or receipt.files == len(content)
        assert bool(own) == (f"it is{step}/_SUCCESS" in own) and place.is_tidy()
        with suppress(QueryError):
            commit_files(first, tmp_path)
        with pytest.raises(QueryError, match="cannot find what was staged"):
            attempt(destination, allowance, tmp_path, "late", 1)
        assert place.files() == settled
        if not has_crashed:
            break
    assert step > 5
