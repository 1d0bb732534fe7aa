"""What the audit log says of each ask.

A record outlives its job and any purge of its tables, so it holds no value from the data or from
the query: no string, number, comment, parameter or engine's error. A double-quoted word may be a
value by mistake, so it is kept only if it names a table or a column that the record lists.
Values may name the columns of a table that a query made, so no record has those names.
"""

import re
import secrets
import time
from collections.abc import Callable, Iterable
from functools import cache
from itertools import chain, pairwise
from typing import Any

from msgspec import json
from msgspec.structs import replace

from foresum.blobs import owner_of
from foresum.coordinator.access.identity import marks_in
from foresum.coordinator.catalog.entries import OWNER
from foresum.engine import quote
from foresum.model.catalog.access import Caller
from foresum.model.catalog.audit import AuditRecord, ReadAudit
from foresum.model.catalog.entry import Entry, is_name
from foresum.model.catalog.groups import SetGroup
from foresum.model.catalog.versions import ROOT
from foresum.model.codec import encode
from foresum.model.job import Job
from foresum.model.messages import service
from foresum.model.messages.api import Waiver
from foresum.model.messages.outlook import GetOutlook
from foresum.model.messages.tokens import CheckToken, RevokeToken
from foresum.model.messages.transactions import CommitSteps, GetTypes, TryStep
from foresum.model.sql.change import Change
from foresum.model.sql.lexing import statements

OPEN = "audit/open/"
OUTPUT = "output"
"""The action of a record that only purges read. It says where a COPY wrote, and from what."""
Statement = service.Submit | service.DescribeQuery | TryStep | GetTypes | CommitSteps
"""The asks that a client's SQL comes as."""
ACTIONS: dict[type, str] = {service.Submit: "query", CheckToken: "connect"}
ACTIONS |= dict.fromkeys((TryStep, GetTypes, CommitSteps), "query")
ABOUT_A_JOB_ONLY = (
    service.GetJob,
    service.GetPlan,
    service.GetStory,
    service.GetTableVersion,
    GetOutlook,
)
"""Any other read of a job is taken to give its results."""
MOST_TEXT, MOST_COLUMN_TEXT, ID_LETTERS = 2000, 100_000, 16
PIECE = re.compile(
    r"""(?P<name>(?i:(?:limit|offset)\s+\d{1,3}|by\s+\d\d?(?:(?:\s+(?:asc|desc))?\s*,\s*\d\d?)*)
        (?![\w.])|(?![eE]')[^\W\d][\w$]*|\$\d+)
    |(?P<comment>--[^\n\r]*|/\*(?:[^/*]|/(?!\*)|\*(?!/))*+\*/)
    |[eE]'(?:[^'\\]|\\.|'')*+'?|'(?:[^']|'')*+'?|"(?:[^"]|"")*+"?
    |\$(?P<tag>\w*)\$.*?(?:\$(?P=tag)\$|\Z)|\d[\w.]*|/\*.*""",
    re.VERBOSE | re.DOTALL,
)
"""A name or a number that shapes the answer, a comment, or else a value.

All after a nested comment is one."""
GARBLED = re.compile(r"\?%?\w|\w[?@]|[`\u2018\u2019\u201c\u201d]")
"""In masked SQL, the signs that a stray or missing quote has left values outside the strings."""
PARTITION = re.compile(r'(?<=[/"])([^/="]+)=(?:[^/"\\]|\\.)*')
"""A `key=value` folder, in a path in JSON."""
BEFORE_A_TABLE = {"from", "join", "table", "view", "exists", "describe", "summarize", "pivot"}
BEFORE_A_TABLE |= {"unpivot", "pivot_wider", "pivot_longer", "copy", "desc", "show", ",", "(", "."}
BEFORE_A_TABLE |= {"into", "truncate", "using", "only", "to"}


def as_put(record: AuditRecord) -> dict[str, bytes]:
    return {OPEN + record.id: encode(record)}


def blank(user: str, action: str) -> AuditRecord:
    return AuditRecord(secrets.token_hex(ID_LETTERS // 2), round(time.time(), 6), user, action)


def of_query(caller: Caller, job: Job) -> dict[str, bytes]:
    """For the commit of a job that has been compiled."""
    record = _about(_by(caller, ACTIONS[service.Submit]), job)
    beside = {}
    if output := job.output:  # the token in its `_SUCCESS` then tells which COPY wrote a folder
        record = replace(record, id=id_of_copy(output.token), detail=output.path[:MOST_TEXT])
        own = of_output(record.id, sorted(marks_in(job)), output.path, output.volume)
        beside = {f"{OPEN}{record.id}-{OUTPUT}": encode(replace(own, time=record.time))}
    values = _value_names(job)
    names = *job.guards, *(set(chain(*job.reads.values())) - values)
    sql = masked((job.written or job.request).sql, names, values)
    return as_put(replace(record, sql=sql)) | beside


def of_output(id: str, sources: Iterable[str], path: str, volume: str) -> AuditRecord:
    """`sources` has the names of the tables that a COPY read, and their ids and origins."""
    return AuditRecord(id, 0.0, "", OUTPUT, tables=tuple(sources), detail=path, token=volume)


def id_of_copy(token: str) -> str:
    """That of the record of the COPY whose destination has this token, since 0.5.0."""
    return token[:ID_LETTERS]


def of_statement(
    caller: Caller, change: Change, sql: str, written: Iterable[str] = ()
) -> tuple[tuple[str, bytes], ...]:
    """For the commit by which a statement such as CREATE VIEW takes effect.

    `written` has the names that the commit changes, among them those that go with a schema.
    """
    record = replace(_by(caller, change.tag.lower().replace(" ", "_")), tables=change.names)
    if change.kind == "schema":
        within = (name for name in written if name.lower().startswith(f"{change.name.lower()}."))
        record = replace(record, tables=tuple(within) if change.cascades else ())
        said = {"schema": change.name, "owner": change.to, **dict(change.quota)}
        record = replace(
            record, detail=json.encode({k: v for k, v in said.items() if v != ""}).decode()
        )
    return tuple(as_put(replace(record, sql=masked(sql))).items())


def of_made_table(job: Job, change: Change) -> tuple[tuple[str, bytes], ...]:
    assert job.makes
    return of_statement(job.makes.caller, change, masked(job.request.sql, values=_value_names(job)))


def of_cancel_by_key(job: Job) -> dict[str, bytes]:
    """Only its user's connection has the key."""
    record = _about(blank(job.user, _action_of(service.CancelJob)), job)
    return as_put(replace(record, detail="by the key of its Postgres connection"))


def of_caller(caller: Caller) -> AuditRecord:
    return _by(caller, ACTIONS[CheckToken])


def of_turned_away(ask: service.UsersAsk[Any], why: str) -> AuditRecord:
    """It says so little that all of a user's in one minute are the same."""
    return refused(_by(ask.caller, action_of(ask)), why)


def words_for_tables(sql: str) -> list[str]:
    """What a text may read, by its words alone, as it need not even parse."""
    tokens = list(chain(*statements(sql)))
    words = [word.value for before, word in pairwise(tokens) if before.name in BEFORE_A_TABLE]
    dotted = zip(tokens, tokens[1:], tokens[2:], strict=False)
    return words + [f"{a.value}.{b.value}" for a, dot, b in dotted if dot.text == "."]


def tables_among(words: list[str], entry_of: Callable[[str], Entry | None]) -> tuple[str, ...]:
    """The stored ones, with those beneath their views."""
    due = list(dict.fromkeys(words))
    found: dict[str, None] = {}
    for name in filter(is_name, due):
        if (entry := entry_of(name)) and entry.name not in found:
            found[entry.name] = None
            due += entry.view.reads if entry.view else ()
    return tuple(found)


def of_ask(ask: service.UsersAsk[Any], job: Job | None = None) -> AuditRecord:
    """`job` is the one that it is about, if that is known. `texts` adds a query's SQL."""
    record = replace(_by(ask.caller, action_of(ask)), detail=_detail(ask))
    if isinstance(ask, service.AboutJob):
        if job and _shows_tables(ask):
            record, job = replace(record, detail="its tables' own data"), replace(job, reads={})
        return _about(record, job) if job else replace(record, job=ask.id)
    if isinstance(ask, service.AboutTable | service.TableWrite):
        return _without_partitions(replace(record, tables=(ask.name[:MOST_TEXT],)))
    return record


def of_write(ask: service.TableWrite[Any], entry: Entry | None) -> AuditRecord:
    record = of_ask(ask)
    return without_columns(record, record.tables[0]) if entry and entry.is_made else record


def of_values_found(record: AuditRecord) -> AuditRecord:
    columns = tuple(f"{table}.*" for table in record.tables)
    return replace(record, action=_action_of(service.DescribeQuery), columns=columns)


def refused(record: AuditRecord, why: str) -> AuditRecord:
    detail = ": ".join(filter(None, [record.detail, why[:MOST_TEXT]]))
    return replace(record, outcome="denied", detail=detail)


def action_of(ask: service.UsersAsk[Any]) -> str:
    if isinstance(ask, service.ShareTable):
        return "grant" if ask.is_granted else "revoke"
    if isinstance(ask, service.DescribeQuery) and ask.is_to_run:
        return _action_of(service.Submit)
    return _action_of(type(ask))


def masked(sql: str, names: Iterable[str] = (), values: Iterable[str] = ()) -> str:
    """On one line, with `?` for each value and these `values`. `names` are kept even in quotes."""
    quoted = {quote(name).lower() for name in names}
    words = {value.lower() for value in values if quote(value).lower() not in quoted}

    def mask(piece: re.Match[str]) -> str:
        is_kept = (piece["name"] and piece[0].lower() not in words) or piece[0].lower() in quoted
        return piece[0] if is_kept else " " if piece["comment"] else "?"

    return " ".join(PIECE.sub(mask, sql).split())


def remasked(record: AuditRecord) -> AuditRecord:
    """Without 0.2.0's short numbers and quoted words, or what a mistyped query left unmasked."""
    has_no_job = record.action in ("query", "describe_query") and not record.job
    if has_no_job and GARBLED.search(re.sub(r'"[^"]*"', " ", record.sql)):
        return replace(record, sql="?")
    columns = (each.removeprefix(f"{table}.") for table in record.tables for each in record.columns)
    sql = masked(record.sql, chain(record.tables, columns))
    return _without_partitions(replace(record, sql=sql))


def without_columns(record: AuditRecord, table: str) -> AuditRecord:
    """Without the names of a made table's columns, which earlier releases kept."""
    if record.action in ("grant", "revoke"):
        grantee, columns_key, _ = record.detail.partition('"columns":[')
        return replace(record, detail=f'{grantee}{columns_key}"?"]}}') if columns_key else record
    named = {each for each in record.columns if each.startswith(f"{table}.")}
    if not named - {f"{table}.*"}:
        return record
    columns = dict.fromkeys(f"{table}.*" if each in named else each for each in record.columns)
    kept = [*record.tables, *(c.removeprefix(f"{t}.") for t in record.tables for c in columns)]
    sql = masked(record.sql, kept, (each.removeprefix(f"{table}.") for each in named))
    return replace(record, columns=tuple(columns), sql=sql)


def _without_partitions(record: AuditRecord) -> AuditRecord:
    has_paths = record.action in ("add_table", "refresh_table")
    return replace(record, detail=PARTITION.sub(r"\1=?", record.detail)) if has_paths else record


@cache
def _action_of(kind: type) -> str:
    if issubclass(kind, service.AboutJob) and kind.action == "read":
        return "inspect_job" if kind in ABOUT_A_JOB_ONLY else "read"
    return ACTIONS.get(kind) or re.sub(r"\B(?=[A-Z])", "_", kind.__name__).lower()


def _shows_tables(ask: service.AboutJob[Any]) -> bool:
    """To verify a job takes its lookups and summaries whole, whichever columns it read."""
    is_a_tables = isinstance(ask, service.CheckBlob) and owner_of(ask.blob) in (OWNER, ROOT)
    return is_a_tables or isinstance(ask, service.RunRecount)


def _value_names(job: Job) -> set[str]:
    made = (name.lower() for name, guard in job.guards.items() if guard.is_made)
    return {column for name in made for column in job.reads.get(name, ())}


def _by(caller: Caller, action: str) -> AuditRecord:
    return replace(blank(caller.user, action), token=caller.token.id if caller.token else "")


def _about(record: AuditRecord, job: Job) -> AuditRecord:
    read = job.visible | job.reads
    columns = [
        f"{table}.{column}"
        for table, guard in job.guards.items()
        for column in ("*" if guard.is_made else read.get(table.lower(), "*"))
    ]
    if sum(map(len, columns)) > MOST_COLUMN_TEXT:  # a record must fit in a commit
        columns = [f"{table}.*" for table in job.guards]
    return replace(record, job=job.id, tables=tuple(job.guards), columns=tuple(columns))


def _detail(ask: service.UsersAsk[Any]) -> str:
    match ask:
        case service.ShareTable(grant=grant):
            said: object = grant
        case service.AddTable(table=table):
            said = {"source": table.source, "private": table.private}
            said = said | {"accept_erased": True} if table.accept_erased else said
            said = said | {"accept": table.accept} if table.accept else said
        case service.RefreshTable():
            said = {
                name: value for name in Waiver.__struct_fields__ if (value := getattr(ask, name))
            }
            if not said:
                return ""
        case service.AnnounceFiles(files=files):  # a path may spell a value that is purged
            said = {"paths": len(files.paths), "remove": len(files.remove)}
            said = said | {"accept_erased": True} if files.accept_erased else said
        case service.AlterTable(options=options):
            said = options
        case service.UploadTable(rows=rows, private=private):
            said = {"rows": rows, "private": private}
        case service.DrainWorker(name=name):
            said = {"worker": name}
        case SetGroup(name=name, changes=changes):
            said = {"group": name, "changes": changes}
        case RevokeToken(id=id):
            said = {"token": id}
        case ReadAudit(filter=filter):
            said = filter
        case _:
            return ""
    return json.encode(said).decode()[: 8 * MOST_TEXT]
