"""DuckDB's CSV sniffer against typing from every value: what each reads, and what it costs.

Usage: python -m experiments.files.tables_csv_sniffer FILE
(Parquet, written out as CSV for the timing)
"""

import sys
import tempfile
import time
from pathlib import Path

from foresum.engine import Engine, literal
from foresum.model.errors import Error
from foresum.scan.source import ChunkSource
from foresum.tables import survey_here

CASES = {
    "a late fraction (sum 30001.5)": "k,x\n" + "a,1\n" * 30_000 + "a,1.5\n",
    "a key that begins with # (sum 12)": "k,x\n#1,2\n3,4\n5,6\n",
    "ragged lines (should be refused)": "k,x\na,1\nb\nk,x,y\nc,5,6\nd,8,9\n",
    "mixed line ends (sum 3)": "k,x\r\na,1\nb,2\r\n",
}
engine = Engine()


def sniffed(path: Path, value: str) -> object:
    return engine.query(f"SELECT sum({value}) FROM read_csv({literal(str(path))})")[0][0].as_py()


def ours(path: Path, value: str) -> object:
    table = survey_here(engine, "t", path)
    with ChunkSource(Path()).open(engine, table.layout, table.chunks, [value]) as rows:
        return engine.query(f"SELECT sum({value}) FROM {rows.sql}")[0][0].as_py()


def seconds(work) -> float:
    times = []
    for _ in range(3):
        started = time.process_time()
        work()
        times.append(time.process_time() - started)
    return round(min(times), 3)


with tempfile.TemporaryDirectory() as folder:
    path = Path(folder) / "a.csv"
    for name, text in CASES.items():
        path.write_bytes(text.encode())
        for way in (sniffed, ours):
            try:
                print(name, way.__name__, way(path, "x"))
            except Error as error:
                print(name, way.__name__, str(error).splitlines()[0])
    engine.execute(f"COPY (FROM {literal(sys.argv[1])}) TO {literal(str(path))}")
    table = survey_here(engine, "t", path)
    with ChunkSource(Path()).open(engine, table.layout, table.chunks, ["price_micros"]) as rows:
        scan = seconds(lambda: engine.query(f"SELECT sum(price_micros) FROM {rows.sql}"))
    print(f"{path.stat().st_size / 1e6:.0f} MB")
    print("sniff", seconds(lambda: engine.query(f"FROM sniff_csv({literal(str(path))})")))
    print("inspect", seconds(lambda: survey_here(engine, "t", path)))
    print("scan: sniffed", seconds(lambda: sniffed(path, "price_micros")), "ours", scan)
