"""A job reads all its written tables at one revision, whenever and however it starts."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum.coordinator.files.freshness import Following
from foresum.coordinator.jobs.repinning import Repinning
from foresum.model.catalog.access import Guard
from foresum.model.catalog.entry import Entry
from foresum.model.job import ANSWERS_EDITION, Job, Request
from foresum.model.table import READER_EDITION

BEFORE = Entry(
    name="archive",
    source="/out/1.metadata.json",
    folders=("/out",),
    lineage="l",
    table="before",
    edition=READER_EDITION,
)
AFTER = replace(BEFORE, source="/out/2.metadata.json", table="after", surveys=1, lookup="new rows")


@pytest.fixture
async def following():
    """A transaction has just written the table. No worker has been there to list its files."""

    async def rows_of(entry):
        return replace(entry, lookup=f"rows of {entry.table}")

    upgrades = Mock(for_job=AsyncMock(side_effect=lambda entry: entry))
    refresher = Mock(correct=AsyncMock(side_effect=lambda entry: entry))
    lookups = Mock(complete=AsyncMock(side_effect=lambda entry: entry), of_earlier=rows_of)
    following = Following(
        Mock(), Mock(**{"workers.live": {}}), refresher, lookups, (0, 1), upgrades
    )
    following._follow = following._verify_lookup = following._disputed = AsyncMock(return_value=())
    following._follower(AFTER).await_round = AsyncMock()
    yield following
    following.stop()


@pytest.fixture
def repinning(following):
    async def load(version, _):
        layout = SimpleNamespace(columns=())
        sizes = pa.array([1]).to_numpy()
        return SimpleNamespace(name="archive", by_path={version: None}, sizes=sizes, layout=layout)

    entries = {"archive": AFTER, "recent": Entry(name="recent", lookup="newer rows")}
    catalog = Mock(following=following, **{"access.entry": entries.get})
    return Repinning(catalog, Mock(**{"versions.load": load}), (), Mock())


def job_on(*others, **facts):
    job = Job("j", "ann", 0.0, Request(""), "before", None, dict.fromkeys(others, "old rows"))
    guards = dict.fromkeys(("archive", *others), Guard())
    return replace(job, edition=ANSWERS_EDITION, lineage="l", follows=True, guards=guards, **facts)


@pytest.mark.parametrize("is_joined", [False, True])
async def test_a_submit_keeps_the_version_that_it_resolved(following, is_joined):
    entry = await following.for_job(BEFORE, is_joined)
    assert (entry.table, entry.lookup) == ("before", "rows of before" if is_joined else None)


async def test_a_written_table_is_not_stale_for_want_of_a_look(following):
    assert (await following.for_job(AFTER, is_joined=False)).refresh_problem is None


async def test_a_job_that_is_cleared_of_doubt_keeps_its_version(repinning):
    job = await repinning.freshened(
        job_on("recent", stale=("archive may differ from its files: ",)), 0.0
    )
    assert (job.table, job.lookups, job.stale) == ("before", {"recent": "old rows"}, ())


async def test_so_does_one_that_needs_its_rows(repinning):
    job = await repinning.newest(job := job_on(), job.pins[0], with_rows=True)
    assert (job.table, job.whole) == ("before", "rows of before")


@pytest.mark.parametrize(("others", "version"), [((), "after"), (("recent",), "before")])
async def test_only_a_job_of_one_written_table_moves_on(repinning, others, version):
    assert (await repinning.newest(job := job_on(*others), job.pins[0])).table == version


async def test_one_of_an_earlier_edition_keeps_the_rows_that_it_joins_to(repinning):
    job = replace(job_on("recent"), table="", lookups={"archive": "old rows"})
    assert (await repinning._with_lookup(job, "archive")).lookups == job.lookups
