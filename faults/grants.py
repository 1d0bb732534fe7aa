"""Keeps granting and revoking a private table, and revoking tokens, while nodes fail.

After each acknowledged change, every coordinator is asked for the table and for a job's answer, as
the user. It may be unable to answer. If it does answer, that must fit the change.
"""

import itertools
import threading
import time
from dataclasses import replace
from functools import partial

import pyarrow as pa

from faults.beside import insist
from faults.cluster import Cluster
from faults.raw import Failure
from faults.record import EXCUSED, Asked, Record

TABLE, USER = "granted", "grantee"
TOKEN_SECONDS = 5
"""Within which every coordinator must refuse a revoked token."""
CHANGES = 4
"""Of the grant, for each token."""


class Granter:
    def __init__(self, cluster: Cluster, record: Record) -> None:
        self._cluster, self._record = cluster, record
        with cluster.access.connect() as db:
            db.upload(TABLE, pa.table({"secret": [1]}))
            (job := db.submit(f"SELECT sum(secret) FROM {TABLE}")).result()
        self._paths = f"/v1/tables/{TABLE}", f"/v1/jobs/{job.id}/snapshots/newest"

    def keep_granting(self, over: threading.Event) -> None:
        revoked = []
        with self._cluster.access.connect() as db:
            while not over.is_set():
                token = self._cluster.token(USER)
                for may_read in itertools.islice(itertools.cycle([False, True]), CHANGES):
                    insist(partial(db.grant if may_read else db.revoke, TABLE, USER))
                    self._probe("a grant" if may_read else "a revoked grant", token, may_read)
                insist(partial(db.revoke_token, token))
                revoked.append(token)
                time.sleep(TOKEN_SECONDS)
                for each in {revoked[0], token}:  # an old disk must not bring back the first
                    self._probe("a revoked token", each, may_read=False)

    def _probe(self, what: str, token: str, may_read: bool) -> None:
        nodes = replace(self._cluster.access, token=token).coordinators()
        for node, path in itertools.product(nodes, self._paths):
            try:
                node.call("GET", path, timeout=1)
                said = "allowed"
            except Failure as failure:
                said = failure.error
            if said not in EXCUSED:
                is_right = said == ("allowed" if may_read else "Denied")
                detail = f"{node.url}{path} at {time.monotonic():.3f}: {said}"
                self._record.add(Asked("HTTP", what, "right" if is_right else "wrong", detail))
