"""Analysts who drill down: each asks a question, then changes one part of it, again and again.

The words of each table's questions are in `drilldowns.toml`. A question's kind is the first of
these that fits: `wide` (a group for each person), `distinct`, `extreme` (MIN, MAX or a quantile),
`entity` (filtered to one id), `many-groups` (grouped by an id or by hour) and `plain`.
"""

import random
import re
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import date, datetime, time, timedelta
from importlib.resources import files

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from foresum.bench.traffic import Traffic, zipf

FOLLOW_UP = 0.6
"""The chance that a question leads to another."""


class Filter(Struct, frozen=True):
    sql: str
    values: list[str] = []

    @property
    def column(self) -> str:
        return self.sql.split()[0]


class Vocabulary(Struct, frozen=True):
    time: str
    last_day: date
    person: str
    ids: dict[str, int]
    """With how many of each one's values are asked about."""
    keys: list[str]
    measures: list[str]
    filters: list[Filter]


class Question(Struct, frozen=True):
    window: list[str]
    measure: str = ""
    filters: dict[str, str] = {}
    keys: list[str] = []
    limit: int = 0

    def sql(self) -> str:
        items = [key if key.isidentifier() else f"{key} AS period" for key in self.keys]
        where = " AND ".join([*self.window, *self.filters.values()]) or "true"
        text = f"SELECT {', '.join([*items, self.measure])} FROM events WHERE {where} GROUP BY ALL"
        order = ", ".join([f"{len(items) + 1} DESC", *map(str, range(1, len(items) + 1))])
        return f"{text} ORDER BY {order} LIMIT {self.limit}" if self.limit else text

    def kind(self, words: Vocabulary) -> str:
        fits = {
            "wide": words.person in self.keys,
            "distinct": "DISTINCT" in self.measure,
            "extreme": re.search(r"\b(min|max|median|quantile\w+)\(", self.measure),
            "entity": words.ids.keys() & self.filters,
            "many-groups": any(key in words.ids or "'hour'" in key for key in self.keys),
        }
        return next((kind for kind, does in fits.items() if does), "plain")


@dataclass(frozen=True)
class Drilldowns(Traffic):
    schema: str = "ads"

    def questions(self, chance: random.Random) -> Iterator[tuple[str, str]]:
        text = files(__package__).joinpath("drilldowns.toml").read_bytes()
        words = msgspec.toml.decode(text, type=dict[str, Vocabulary])[self.schema]
        analyst = _Analyst(words, chance, self.wide_share)
        while True:
            question = analyst.regroup(analyst.remeasure(Question(analyst.window())))
            question = analyst.narrow(question) if chance.random() < 0.5 else question
            yield question.kind(words), question.sql()
            while chance.random() < FOLLOW_UP:
                change = zipf(chance, [analyst.narrow, analyst.regroup, analyst.remeasure])
                question = change(question)
                yield question.kind(words), question.sql()


class _Analyst:
    def __init__(self, words: Vocabulary, chance: random.Random, wide_share: float) -> None:
        self._words, self._chance, self._wide_share = words, chance, wide_share

    def window(self) -> list[str]:
        """A quarter have none, and a third of the rest start at an odd minute."""
        words, chance = self._words, self._chance
        if chance.random() < 0.25:
            return []
        end = datetime.combine(words.last_day, time()) - timedelta(zipf(chance, range(10)))
        start = end - timedelta(zipf(chance, [7, 1, 14, 3, 2]))
        start -= timedelta(minutes=chance.randrange(1440) * (chance.random() < 1 / 3))
        return [f"{words.time} >= '{start}'", f"{words.time} < '{end}'"]

    def remeasure(self, question: Question) -> Question:
        return replace(question, measure=self._fill(zipf(self._chance, self._words.measures)))

    def narrow(self, question: Question) -> Question:
        chosen = zipf(self._chance, self._words.filters)
        values = chosen.values or range(1, self._words.ids.get(chosen.column, 1) + 1)
        condition = self._fill(chosen.sql, zipf(self._chance, list(map(str, values))))
        return replace(question, filters=question.filters | {chosen.column: condition})

    def regroup(self, question: Question) -> Question:
        words, chance = self._words, self._chance
        if chance.random() < self._wide_share:
            return replace(question, keys=[words.person], limit=100)
        keys = sorted({zipf(chance, words.keys) for _ in range(chance.choice([1, 1, 1, 2]))})
        period = f"date_trunc('{zipf(chance, ['day', 'hour'])}', {words.time})"
        shapes = [(keys, zipf(chance, [10, 20, 50])), ([period], 0), (keys, 0), ([], 0)]
        keys, limit = chance.choices(shapes, [7, 5, 5, 3])[0]
        return replace(question, keys=keys, limit=limit)

    def _fill(self, text: str, pick: str = "") -> str:
        return text.format(n=self._chance.randrange(20, 150), pick=pick)
