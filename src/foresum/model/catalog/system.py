"""The columns of the system tables. docs/reference/system-tables.md says what each means."""

import pyarrow as pa

from foresum.model.messages.service import UsersAsk

PREFIX = "system."
TEXT, TEXTS, FLAG = pa.string(), pa.list_(pa.string()), pa.bool_()
COUNT, NUMBER, TIME = pa.int64(), pa.float64(), pa.timestamp("us", "UTC")


def _schema(**types: pa.DataType) -> pa.Schema:
    return pa.schema(types.items())


SCHEMAS = {
    "jobs": _schema(
        id=TEXT,
        user_name=TEXT,
        groups=TEXTS,
        submitted=TIME,
        state=TEXT,
        ready=FLAG,
        ended=TIME,
        cost=NUMBER,
        tables=TEXTS,
        served_by=TEXTS,
        sql=TEXT,
        group_name=TEXT,
        label=TEXT,
        queued=FLAG,
    ),
    "tables": _schema(
        name=TEXT,
        source=TEXT,
        owner=TEXT,
        private=FLAG,
        chunks=COUNT,
        rows=COUNT,
        bytes=COUNT,
        pinned=FLAG,
        freshness=TEXT,
        checked=TIME,
        build=TEXT,
        problem=TEXT,
        short_files=COUNT,
        unreachable_files=COUNT,
        absent_workers=TEXTS,
        short_shards=COUNT,
    ),
    "synopses": _schema(
        table_name=TEXT,
        kind=TEXT,
        packs=COUNT,
        bytes=COUNT,
        build=TEXT,
        chunks=COUNT,
        progress=NUMBER,
        jobs=COUNT,
        hit_rate=NUMBER,
    ),
    "workers": _schema(
        name=TEXT,
        state=TEXT,
        machine_class=TEXT,
        price=NUMBER,
        address=TEXT,
        urgent_seconds=NUMBER,
        sweep_seconds=NUMBER,
        packs=COUNT,
    ),
    "users": _schema(
        user_name=TEXT, running=COUNT, waiting=COUNT, waited_seconds=NUMBER, cost=NUMBER
    ),
    "groups": _schema(
        name=TEXT,
        weight=NUMBER,
        running=COUNT,
        running_jobs=COUNT,
        queued=COUNT,
        cost_today=NUMBER,
        daily_cost=NUMBER,
    ),
    "usage": _schema(
        hour=TIME, user_name=TEXT, group_name=TEXT, label=TEXT, jobs=COUNT, cost=NUMBER
    ),
}


class GetSystemTable(UsersAsk[pa.Table], frozen=True):
    name: str
    """Without the prefix."""
    is_of_running: bool = False
    """For `jobs`, whether only those that have not ended are wanted."""
