"""The benchmark commands, on a real cluster."""

import json

import pytest
from click.testing import CliRunner

from foresum.bench.adlog import AdLog
from foresum.bench.commands import bench, generate


@pytest.fixture
def data(tmp_path):
    (tmp_path / "log").mkdir()
    for number in range(8):
        AdLog(chunks=8, rows=5000).write(tmp_path / "log", number)
    return tmp_path / "log"


def run(*words):
    result = CliRunner().invoke(bench, list(map(str, words)))
    return result, [json.loads(line) for line in result.stdout.splitlines()]


def test_all_sixteen_queries_are_timed_and_right(data):
    result, records = run("--data", data, "--workers", 2, "--repeats", 1)
    assert result.exit_code == 0, result.output
    jobs = [record for record in records if record["record"] == "job"]
    assert [job["is_right"] for job in jobs] == [True] * 16
    assert all(0 < job["first"] <= job["ready"] <= job["exact"] for job in jobs)
    assert records[0]["chunks"] == 8


def test_a_crowd_is_checked_later_and_a_changed_table_is_caught(data, tmp_path):
    answers = tmp_path / "answers.jsonl"
    crowd = [
        "--mix",
        "templates",
        "--jobs",
        30,
        "--flood",
        10,
        "--at-once",
        "--clients",
        2,
        "--workers",
        2,
    ]
    result, records = run("load", "--data", data, *crowd, "--no-check", "--answers", answers)
    assert result.exit_code == 0, result.output
    assert {r["kind"]: r["jobs"] for r in records if r["record"] == "kind"}["flooder"] == 10

    result, records = run("check", answers, "--data", data, "--threads", 1)
    assert (result.exit_code, records[-1]["jobs"], records[-1]["wrong"]) == (0, 40, 0)

    (data / "chunk-00007.parquet").unlink()
    result, records = run("check", answers, "--data", data, "--threads", 1)
    assert result.exit_code == 1
    assert records[-1]["wrong"] > 10


@pytest.mark.parametrize("schema", ["ads", "parcels"])
def test_drill_downs_of_every_kind_are_right_on_both_schemas(tmp_path, schema):
    shape = ["--schema", schema, "--chunks", "8", "--rows", "4000"]
    assert CliRunner().invoke(generate, [str(tmp_path), *shape]).exit_code == 0
    crowd = ["--mix", schema, "--jobs", 60, "--warm", 5, "--wide-share", 0.1, "--in-turn"]
    result, records = run("load", "--data", tmp_path, "--workers", 2, *crowd)
    assert result.exit_code == 0, result.output
    kinds = {r["kind"] for r in records if r["record"] == "kind"}
    assert kinds == {"plain", "entity", "many-groups", "extreme", "distinct", "wide", "all"}
    assert [r["is_right"] for r in records if r["record"] == "job"] == [True] * 60


def test_an_unknown_query_is_refused_with_the_known_ones(data):
    result, _ = run("--data", data, "--only", "totl")
    assert result.exit_code == 2
    assert "total_spend" in result.stderr
