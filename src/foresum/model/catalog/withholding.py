"""What is taken out of a manifest for one who may read its job, but not all that lies behind it."""

import re
from collections.abc import Iterable

import pyarrow as pa
from msgspec import Struct
from msgspec.structs import replace

from foresum.model.catalog.access import WITHHELD
from foresum.model.snapshot import Answer, Manifest, StageSnapshot
from foresum.model.sql.lexing import statements

HIDDEN_VIEW = "(withheld, as it reads a view whose text is hidden from you)"
STALE = " may differ from its files: "
"""Between a table's name and the reason."""
_GRAMMAR = re.compile("a|an|and|as|be|by|from|group|having|in|is|no|not|of|on|or|select|to|where")
_OF_A_VALUE = re.compile(r"(?!Binder|Catalog|Parser)[\w ]+ Error: ")


class Withholding(Struct, frozen=True):
    whole: frozenset[str]
    """The tables of which they may read every column, by name in lower case."""
    may_know_plan: bool

    def applied(self, manifest: Manifest) -> Manifest:
        """They cannot verify it, so they need nothing of how it was made, which has expressions."""
        answer = manifest.answer
        if manifest.stages and answer.waiting_on and not self.may_know_plan:
            answer = replace(answer, waiting_on=HIDDEN_VIEW)  # it names a stage's columns
        return replace(
            manifest,
            answer=answer,
            basis=b"",
            resume=None,
            demand=None,
            stale=tuple(map(self._stale, manifest.stale)),
            stages=list(map(self._stage, manifest.stages)),
        )

    def _stale(self, line: str) -> str:
        table = line.partition(STALE)[0]
        return line if table.lower() in self.whole else table + STALE + WITHHELD

    def _stage(self, stage: StageSnapshot) -> StageSnapshot:
        manifest = self.applied(stage.manifest)
        if self.may_know_plan:
            return replace(stage, manifest=manifest)
        answer = Answer(pa.table({}), [], manifest.answer.ready)
        manifest = replace(manifest, names=[], measures=[], subtotals=[], answer=answer)
        request = replace(stage.request, sql=HIDDEN_VIEW, targets={})
        return replace(stage, request=request, lookups={}, manifest=manifest, has_rows=False)


def without_views(error: str, written: str, views: Iterable[str]) -> str:
    """Its first line, with a blank for each word of these views that the query itself lacks.

    An error about a value may quote one that a view computed, so there the query must have it all.
    """
    line, own = error.partition("\n")[0], _words(written)
    hidden = {word for view in views for word in _words(view) if not _GRAMMAR.fullmatch(word)}
    if kind := _OF_A_VALUE.match(line):
        quoted = re.search(r"""['"].*['"]|['"].*""", line)
        if not (quoted and own.issuperset(re.findall(r"\w+", quoted[0].casefold()))):
            return kind[0] + HIDDEN_VIEW
    hidden -= own
    return re.sub(r"\w+", lambda word: "…" if word[0].casefold() in hidden else word[0], line)


def _words(sql: str) -> set[str]:
    tokens = (token.text.casefold() for statement in statements(sql) for token in statement)
    return {word for text in tokens for word in re.findall(r"\w+", text)}
