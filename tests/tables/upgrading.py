"""Upgrades a table in this process, with workers that are only folders."""

import asyncio
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

from msgspec.structs import replace

from foresum.coordinator.files import reconcile
from foresum.coordinator.upgrade import inspections, lakes, reassembly
from foresum.model.catalog.entry import Entry
from foresum.model.errors import Unavailable
from foresum.tables import inspect
from foresum.tables.replicas import InspectReplicas


def as_of(edition, table, **fields):
    """With shapes that this edition found."""
    shapes = tuple(replace(shape, edition=edition, **fields) for shape in table.layout.shapes)
    return replace(table, layout=replace(table.layout, shapes=shapes))


class Pool:
    """A worker has its originals in `folder/NAME`, and its replicas in `folder/NAME-replicas`."""

    def __init__(self, engine, folder=Path(), live="w"):
        self._engine, self._folder, self.live = engine, folder, dict.fromkeys(live)
        self.hung = set()
        self._inspections, self.asked = inspections.Inspections(SimpleNamespace(live=self.live)), []

    def upgraded(self, table, source="", seen=None):
        """`seen` is the listing of a lake's log."""
        table, declared = lakes.as_logged(table, seen) if seen else (table, None)
        entry = Entry(name=table.name, source=str(source), samples=True)
        with (
            patch.object(inspections, "ask_each", self._ask_each),
            patch.object(reconcile, "WORKER_WAIT_SECONDS", 0.0),
        ):
            found = asyncio.run(self._inspections.of(entry, table, declared, False))
        return reassembly.reassembled(table, str(source), found, declared)

    async def _ask_each(self, _, orders, __):
        replies = []
        for call, only, _ in orders:
            if self.hung.intersection(only):
                raise Unavailable(f"no answer about files from {only[0]}")
            is_replica = isinstance(call, InspectReplicas)
            order, place = (
                (call.order, f"{only[0]}-replicas") if is_replica else (call, "".join(only))
            )
            self.asked += [(place, path) for path in order.paths]
            replies.append(inspect(self._engine, order, self._folder / place))
        return replies


def upgraded(engine, table, seen=None):
    """Of a table on shared storage."""
    return Pool(engine).upgraded(table, seen=seen)
