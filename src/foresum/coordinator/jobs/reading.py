"""Reads what a statement asks, in an executor unless it is short."""

from foresum.executors.errands import Errands, errand
from foresum.model.sql.lexing import SHORT
from foresum.model.sql.statements import Statement, is_plain_query, read_statement


async def statement_of(errands: Errands, user: str, sql: str) -> Statement:
    if len(sql) <= SHORT or is_plain_query(sql):
        return read_statement(sql)
    return await errands.run(user, _read, sql)


@errand
def _read(sql: str) -> Statement:
    return read_statement(sql)
