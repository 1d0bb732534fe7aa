"""Putting together the SQL that one task runs, from one fragment or from several."""

from collections.abc import Mapping
from dataclasses import replace
from typing import NamedTuple

from msgspec import structs

from foresum.model.fragments import Fragment, FragmentGraph, Input, TableRead
from foresum.model.messages.exchange import (
    ChunkRead,
    ToAnswer,
    over,
)
from foresum.scheduler.fragments.datasets import Read, ShardedChunks
from foresum.scheduler.fragments.forecast import TableScan
from foresum.scheduler.fragments.shuffling import Thinner
from foresum.scheduler.fragments.stage import Program


class Work(NamedTuple):
    """What a job of fragments is to compute."""

    graph: FragmentGraph
    scans: Mapping[int, TableScan]
    """By fragment."""
    lookups: Mapping[str, str]
    """Each small table's blob id, by its name."""
    lookup_bytes: int
    """Nothing larger is broadcast by choice."""
    answer: ToAnswer


def program_of(
    work: Work, fragment: Fragment, reads: list[Read], inner: dict[str, Program]
) -> Program:
    """`reads` are its whole inputs, and `inner` has those that its tasks compute themselves."""
    named: list[Input | TableRead] = [*fragment.inputs, *fragment.lookups]
    lookups = {name_of(fragment, r.relation): work.lookups[r.table] for r in fragment.lookups}
    scan, shards, version = None, list[ShardedChunks](), ""
    if read := fragment.scan:
        named.append(read)
        version = work.scans[fragment.id].version
        columns, layout = tuple(c.name for c in read.columns), work.scans[fragment.id].layout
        wanted = work.scans[fragment.id].slice
        scan = ChunkRead(name_of(fragment, read.relation), columns, layout, [], wanted)
        if sharded := work.scans[fragment.id].sharded:
            shards.append(sharded.with_read(relation=scan.relation))
    relations = {each.relation: f"FROM {name_of(fragment, each.relation)}" for each in named}
    for name, program in inner.items():
        relations[name], scan, version = program.sql, program.scan, program.version
        reads += program.wholes
        lookups |= program.lookups
        shards += program.shards
    sql = over(relations, fragment.sql)
    passing = fragment.passing_sql and over(relations, fragment.passing_sql)
    return Program(
        fragment.id,
        sql,
        fragment.columns,
        scan,
        tuple(reads),
        lookups,
        None,
        passing,
        tuple(shards),
        version,
        next((program.unmatched for program in inner.values()), None),
    )


def thinners_of(work: Work, fragment: Fragment, reads: list[Read]) -> dict[str, Thinner]:
    """By the name of each input that has a `thinning`, the programs that run it."""
    found, plain = {}, structs.replace(fragment, passing_sql=None)
    for read in fragment.inputs:
        if way := read.thinning:
            share = structs.replace(plain, sql=way.sql, columns=way.columns)
            if way.is_alone:
                share = structs.replace(share, inputs=(read,), lookups=())
            then = structs.replace(plain, sql=way.then_sql) if way.then_sql else None
            found[name_of(fragment, read.relation)] = Thinner(
                program_of(work, share, [] if way.is_alone else reads, {}),
                way.is_alone,
                program_of(work, then, reads, {}) if then else None,
            )
    return found


def with_light_rows(program: Program, side: str, maker: Program, dealt: str | None) -> Program:
    """The program, with that side made by `maker` from a shard, and from the `dealt` relation."""
    rows = f"FROM ({maker.passing_sql or maker.sql})" + (
        f" UNION ALL FROM {dealt}" if dealt else ""
    )
    return replace(
        program,
        sql=over({side: rows}, program.sql),
        passing_sql=program.passing_sql and over({side: rows}, program.passing_sql),
        wholes=program.wholes + maker.wholes,
        lookups={**program.lookups, **maker.lookups},
        shards=(*program.shards, *(each.with_read(kind="light") for each in maker.shards)),
    )


def name_of(fragment: Fragment, relation: str) -> str:
    """A name that no other fragment in the same task has."""
    return f"_f{fragment.id}_{relation}"
