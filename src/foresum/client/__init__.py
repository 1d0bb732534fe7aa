"""The Python client."""

from foresum.client.connection import Connection, Table, connect
from foresum.client.job import Job
from foresum.client.snapshot import Snapshot
from foresum.model.catalog.groups import Group
from foresum.model.job import Tolerance
from foresum.model.sql.parameters import Typed

__all__ = ["Connection", "Group", "Job", "Snapshot", "Table", "Tolerance", "Typed", "connect"]
