"""Faults at each step of a brief job's commit. `python -m faults answers` has all the kinds."""

from faults.answers import CLIENTS, QUERIES, STEPS
from tests.faults.harness import run

KILL = "--only", "kill the coordinator"


def test_an_answer_that_a_client_was_given_stays(chunks, tmp_path):
    verdict = run(chunks, tmp_path, *KILL, command="answers")
    assert verdict["broken"] == {}
    answers = (count for what, count in verdict["met"].items() if what.startswith("an answer"))
    assert sum(answers) == len(CLIENTS) * len(STEPS) * len(QUERIES)


def test_a_planted_early_reply_is_caught(chunks, tmp_path):
    verdict = run(chunks, tmp_path, *KILL, "--plant", "early_reply", command="answers")
    for client in CLIENTS:
        assert any(client in lie and "job is lost" in lie for lie in verdict["broken"]["exact"])
