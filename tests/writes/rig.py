from pathlib import Path

from pyiceberg.table import StaticTable


def run(db, sql, **options):
    """The rows of a statement's answer."""
    rows = db.submit(sql, **options).result(120)
    return list(zip(*(column.to_pylist() for column in rows.columns), strict=True))


def by_pyiceberg(db, name, properties=None):
    return StaticTable.from_metadata(db.table(name).info.source, properties or {}).scan().to_arrow()


def files_in(cluster):
    return set(Path(cluster.config.outputs[0]).rglob("*.parquet"))


def days(first, last, rows=1000):
    """A query with so many rows for each day."""
    return (
        f"SELECT d AS day, n, n * d AS spend FROM range({first}, {last}) a(d), range({rows}) b(n)"
    )
