"""The one configuration that all nodes of a cluster share."""

from typing import Annotated

from msgspec import Meta, Struct, field

from foresum.model.tuning import Tuning

ONE_THREAD = dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"), "1")
"""A node's environment. It sizes the pools of BLAS and Arrow, if set before they are imported."""


class Member(Struct, frozen=True, forbid_unknown_fields=True):
    """A coordinator. It listens on `port` and the ports just above it."""

    name: str
    host: str = "127.0.0.1"
    port: int = 7400
    """HTTP, for clients."""

    @property
    def address(self) -> str:
        """For workers, planners and other coordinators."""
        return f"{self.host}:{self.port + 1}"

    @property
    def etcd_client(self) -> str:
        return f"{self.host}:{self.port + 2}"

    @property
    def etcd_peer(self) -> str:
        return f"{self.host}:{self.port + 3}"

    def planner_address(self, number: int) -> str:
        return f"{self.host}:{self.port + 4 + number}"


class Limits(Struct, frozen=True, forbid_unknown_fields=True):
    query_bytes: int = 64 * 1024
    result_mb: int = 8192
    lookup_mb: int = 256
    uploaded_tables: int = 4096
    uploaded_tables_per_user: int = 64
    uploaded_mb: int = 8192
    uploaded_mb_per_user: int = 2048
    written_mb_per_user: int = 1 << 20
    """Of the tables that are stored as files under `outputs`. Each schema may have as much."""
    schemas_per_user: int = 16
    schema_tables: int = 256
    kept_files_hours: float = 24.0
    """For so long, the files that such a table no longer has are kept for running jobs."""
    running_jobs: int = 2000
    running_jobs_per_user: int = 500
    unready_jobs_per_user: int = 32
    """A user's further jobs wait for their turn, unless the user's group says otherwise."""
    job_seconds: float = 0.0
    """A job is stopped so long after its submit, unless its group says otherwise. 0 is never."""
    usage_days: float = 92.0
    """For which `system.usage` keeps an hour."""
    queue_seconds: float = 10.0
    """While a crowd waits longer than this to be ready, and than a scan, new scans are refused."""
    worker_memory_mb: int = 2048
    planner_memory_mb: int = 2048
    """For each of the executors in which a planner compiles, estimates and finishes."""
    compile_seconds: float = 20.0
    finish_seconds: float = 600.0
    """These two are of CPU. The second is for one estimate or finish, such as an outer query."""
    kept_jobs: int = 10_000
    kept_mb: int = 32_768
    """Past either of these two, the jobs that ended longest ago are deleted."""
    kept_seconds: float = 600.0
    """But not one that ended more recently than this."""

    def __post_init__(self) -> None:
        for name in "kept_files_hours", "kept_seconds", "usage_days":
            if not (time := getattr(self, name)) >= 0:  # or all would be deleted at once
                raise ValueError(f"limits.{name} must be 0 or more, and not {time}")


class Audit(Struct, frozen=True, forbid_unknown_fields=True):
    days: Annotated[float, Meta(gt=0)] = 400.0
    """For which each record is kept, at least."""
    batch: Annotated[int, Meta(gt=0)] = 2000
    """So many records are moved from the ledger to a blob at once."""


class Oidc(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """An OpenID Connect provider, whose tokens are taken besides the cluster's own."""

    issuer: str
    audience: str
    user_claim: str = "sub"
    groups_claim: str = "groups"
    operators: str | None = None
    """The group whose members are operators."""
    ca: str | None = None
    """A file of the authorities to trust for the provider, in place of the system's."""


class Config(Struct, frozen=True, forbid_unknown_fields=True):
    coordinators: tuple[Member, ...]
    planners: int = 2
    """Processes on each coordinator."""
    certificates: str | None = None
    """A folder. It is required once any node listens beyond loopback."""
    limits: Limits = field(default_factory=Limits)
    tuning: Tuning = field(default_factory=Tuning)
    gateways: int | None = None
    """Processes on each coordinator that clients talk to. By default, one for each planner, but
    at most one for each two cores after the first two."""
    audit: Audit = field(default_factory=Audit)
    oidc: Oidc | None = None
    outputs: tuple[Annotated[str, Meta(pattern="^(/|s3://[^/])")], ...] = ()
    """The folders and S3 prefixes under which `COPY ... TO` may write. The first holds the large
    tables that statements write."""
    synopsis_store: Annotated[str, Meta(pattern="^(/|s3://[^/])")] | None = None
    """A folder that all workers share, or an S3 prefix, for a lasting copy of every synopsis."""
