from simulation.prices import measure_prices
from simulation.scale import Setting, run_at_scale


def test_a_metered_pool_finishes_every_kind_of_job():
    setting = Setting(workers=80, chunks=400, chunk_mb=8, copies=2, jobs=30, wide_share=0.1)
    report = "\n".join(run_at_scale(setting, measure_prices(setting.chunks), 3600))
    assert "0 of 30 jobs unfinished" in report
    for kind in ("broad", "concentrated", "sparse", "wide"):
        assert f"{kind} exact" in report
