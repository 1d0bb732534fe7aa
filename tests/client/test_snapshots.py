"""What the client makes of manifests, including those that a right coordinator never sends."""

import msgspec
import pyarrow as pa
import pytest

import foresum
from foresum.client import paths
from foresum.model.codec import ChunkSet, encode, table_to_bytes
from foresum.model.job import Progress, Request
from foresum.model.messages.api import ChunkList, JobInfo, Update
from foresum.model.snapshot import Answer, Page

PAGE = pa.table({"v0": ["c", "d"], "v1": [3, 4]})


@pytest.fixture
def job_sent(scripted):
    """A job whose coordinator sends these manifests in turn, and then says that it has ended."""

    def make(*manifests, end="cancelled", message=""):
        last = Progress("c", state=end, version=max(m.version for m in manifests), message=message)
        queue = list(manifests)

        def script(path):
            if "/manifests/" in path:
                return 200, encode(queue.pop(0))
            if "/next" in path:
                update = Update(Progress("c"), queue.pop(0)) if queue else Update(last, None)
                return 200, encode(update)
            if "/blobs/" in path:
                return 200, bytes(table_to_bytes(PAGE))
            if "/chunks?" in path:
                return 200, msgspec.json.encode(ChunkList([0, 1, 2, 5], list("wxyz")))
            return 200, msgspec.json.encode(JobInfo("j", "ann", 0.0, Request(""), Progress("c")))

        make.server = scripted(script)
        make.db = foresum.connect(f"http://{make.server.address}")
        return make.db.job("j")

    return make


def test_an_estimate_has_bounds_subtotals_and_chunk_lists(job_sent, manifest):
    snapshot = job_sent(manifest()).snapshot()
    assert snapshot.values.to_pydict() == {"key": ["a", "b"], "spend": [1000, 50]}
    assert snapshot.low.to_pydict() == {"spend": [985, 20]}
    assert snapshot.high.to_pydict() == {"spend": [1012, None]}
    assert snapshot.subtotal.to_pydict() == {"spend": [400, 20]}
    assert snapshot.headline.to_pylist() == [True, False]
    chunks = snapshot.chunks
    assert [chunks.scanned, chunks.sampled, chunks.pruned, chunks.unread] == [[c] for c in "wxyz"]


def test_a_converted_estimate_carries_its_bounds(job_sent, manifest):
    snapshot = job_sent(manifest()).snapshot()
    names = ["key", "spend", "spend_low", "spend_high"]
    assert list(snapshot.to_pandas().columns) == snapshot.to_polars().columns == names


def test_columns_may_share_a_name(job_sent, manifest):
    snapshot = job_sent(manifest(names=["x", "x"])).snapshot()
    assert snapshot.values.column_names == ["x", "x"]
    assert snapshot.low.to_pydict() == {"x": [985, 20]}
    assert snapshot.to_polars().columns == ["x", "x_1", "x_low", "x_high"]


def exact(manifest, pages, version=1):
    answer = Answer(pa.table({"v0": ["a"], "v1": [1]}), [0], ready=True, pages=pages)
    return manifest(version=version, exact=True, answer=answer, sampled=ChunkSet())


def test_an_exact_answer_is_its_own_bounds_and_its_pages_load_when_needed(job_sent, manifest):
    snapshot = job_sent(exact(manifest, [Page("p", 2), Page("q", 2)])).snapshot()
    assert (snapshot.num_rows, len(snapshot.headline), len(snapshot.head(1))) == (5, 5, 1)
    assert not any("blobs" in path for path, _ in job_sent.server.calls)
    assert snapshot.values["spend"].to_pylist() == [1, 3, 4, 3, 4]
    assert snapshot.low == snapshot.high == snapshot.subtotal == snapshot.values.select([1])


def test_a_page_of_the_wrong_length_is_refused(job_sent, manifest):
    with pytest.raises(foresum.Error, match="2 rows in place of 3"):
        job_sent(exact(manifest, [Page("p", 3)])).result()


def test_an_older_version_is_never_yielded_after_a_newer_one(job_sent, manifest):
    job = job_sent(*(manifest(version=version) for version in (1, 3, 2, 3, 4)))
    assert [snapshot.version for snapshot in job.snapshots()] == [1, 3, 4]


def test_the_newest_snapshot_never_steps_back(job_sent, manifest):
    job = job_sent(manifest(version=3), manifest(version=2))
    assert [job.snapshot().version, job.snapshot().version] == [3, 3]


@pytest.mark.parametrize(
    ("change", "reason"),
    [
        ({"job": "other"}, "belongs to job other"),
        ({"sampled": ChunkSet([0, 1])}, "counts a chunk twice"),
        ({"scanned": ChunkSet()}, "shrank"),
        ({"table": "u"}, "version changed"),
        ({"exact": True}, "rests on samples"),
        ({"format": 2}, "newer client"),
    ],
)
def test_a_manifest_that_breaks_a_promise_is_refused(job_sent, manifest, change, reason):
    with pytest.raises(foresum.Error, match=reason):
        list(job_sent(manifest(), manifest(version=2, **change)).snapshots())


def test_a_failed_job_raises_after_its_snapshots(job_sent, manifest):
    snapshots = job_sent(manifest(), end="failed", message="x.parquet is gone").snapshots()
    assert next(snapshots).version == 1
    with pytest.raises(foresum.JobStopped, match=r"x\.parquet is gone"):
        next(snapshots)


def test_a_cancelled_job_has_no_result(job_sent, manifest):
    with pytest.raises(foresum.JobStopped, match="was cancelled"):
        job_sent(manifest()).result()


def test_a_notebook_shows_each_snapshot_in_one_place(job_sent, manifest, monkeypatch, tmp_path):
    monkeypatch.setenv("IPYTHONDIR", str(tmp_path))
    from IPython.core.interactiveshell import InteractiveShell
    from IPython.utils.capture import capture_output
    from traitlets.config import Config

    InteractiveShell.instance(config=Config(HistoryManager={"enabled": False}))
    try:
        with capture_output() as shown:
            job_sent(manifest(), exact(manifest, [], version=2)).show()
    finally:
        InteractiveShell.clear_instance()
    assert len({output.transient["display_id"] for output in shown.outputs}) == 1
    estimate, last = (output.data["text/html"] for output in shown.outputs[1:])
    assert "± 1.5%" in estimate
    assert "<b>exact</b>" in last


@pytest.mark.parametrize("occasion", ["asked for", "closed", "deleted"])
def test_a_large_tables_paths_wait_until_they_are_needed(job_sent, manifest, monkeypatch, occasion):
    def fetches():
        return sum("/chunks?" in path for path, _ in job_sent.server.calls)

    monkeypatch.setattr(paths, "FEW_CHUNKS", 1)
    snapshot = (job := job_sent(manifest(table=occasion))).snapshot()
    assert len(snapshot.values) == 2 and fetches() == 0
    occasions = {"closed": job_sent.db.close, "deleted": job.delete}
    occasions.get(occasion, lambda: snapshot.chunks)()
    assert fetches() == 1
    assert snapshot.chunks.scanned == ["w"] and fetches() == 1


def test_chunk_lists_outlive_the_connection_and_are_fetched_once(job_sent, manifest):
    job = job_sent(manifest(), manifest(version=2))
    snapshots = [job.snapshot(), job_sent.db.job("j").snapshot()]
    job_sent.db.close()
    assert [snapshot.chunks.scanned for snapshot in snapshots] == [["w"], ["w"]]
    assert sum("/chunks?" in path for path, _ in job_sent.server.calls) == 1
