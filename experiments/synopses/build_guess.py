"""How often a guess from the pilot falls short, and how wrong the pilot's own weights would be.

python -m experiments.synopses.build_guess
"""

import tempfile
from pathlib import Path
from unittest.mock import patch

from foresum.synopses import reading
from foresum.synopses.samples import Sizes, build, candidates
from tests.samples.lab import Lab

CHUNKS, ROWS, SIZES = 48, 250_000, Sizes()
TABLES = {
    "even": ("1", "'usual'"),
    "three heavy chunks, missed": ("if(CHUNK IN (3, 20, 33), 300, 1)", "'usual'"),
    "three heavy chunks, one seen": ("if(CHUNK IN (6, 20, 33), 300, 1)", "'usual'"),
    "log-normal chunks": ("exp(3 * sin(CHUNK * CHUNK))", "'usual'"),
    "growing 20-fold": ("1 + CHUNK * 0.4", "'usual'"),
    "a region a chunk": ("1", "'region ' || floor(log2(CHUNK + 1))"),
}

for name, (factor, kind) in TABLES.items():
    with tempfile.TemporaryDirectory() as folder:
        lab = Lab(Path(folder))
        columns = f"""(hash(n) >> 1)::BIGINT AS order_id, hash(n, 2) % 500 = 0 AS refunded,
            ({factor}) * 1e4 / (1 + hash(n, 1) % 5000) AS price,
            if(hash(n, 3) % 100 = 0, 'rare', {kind}) AS kind"""
        lab.fill(CHUNKS, columns.replace("CHUNK", f"(n // {ROWS})"), ROWS)
        line = f"{name:30}"
        for margin in 1.0, 1.3, 1.6, 2.0:
            with (
                patch.object(candidates, "MARGIN", margin),
                patch.object(reading, "draw", wraps=reading.draw) as draw,
                patch.object(build, "_try", wraps=build._try) as tried,
            ):
                final = lab.build(sizes=SIZES).recipe
            again = {
                call.args[3].id for call in draw.call_args_list if call.args[4].rates["estimate"][0]
            }
            line += f"  margin {margin}: {len(again):2} read again"
        pilot = tried.call_args_list[0].args[3]
        print(
            line, f" pilot's scale {pilot.scales['price'] / final.scales['price']:.2f} of the true"
        )
