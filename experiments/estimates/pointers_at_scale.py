"""Pointers on 20,000 chunks of 16 row groups, at ±2%: `python pointers_at_scale.py [SEEDS]`.

Row groups' totals are made up, and both samples' hits are drawn as those of a 40 TB table would be.
The guesses, the fit and the bounds are the product's. `--without` undoes one part of them.
"""

import argparse

import numpy as np

from foresum.estimate import gamma
from foresum.estimate.pointers import fit, guesses, pointers
from foresum.estimate.pointers.aiming import MOST_EFFORT

CHUNKS, BLOCKS, ROWS, ERROR, Z = 20_000, 16, 1.9e6, 0.02, np.array(1.959964)
ESTIMATING, RANKING = 3.7e6, 1.2e6
LEAST = float(gamma.allowance(np.zeros(()), np.ones(()), Z) / ERROR)
COUNT, ONE = CHUNKS * BLOCKS, np.ones((1, 1))


def tables() -> dict[str, np.ndarray]:
    chance, place = np.random.default_rng(0), np.arange(COUNT)

    def even(share: float, shape: np.ndarray | float = 1.0) -> np.ndarray:
        own = np.broadcast_to(shape, COUNT)
        return chance.poisson(share * ROWS * own / own.mean()).astype(float)

    def bursts(share: float, part: float, blocks: int) -> np.ndarray:
        y = even(share * (1 - part))
        y[chance.choice(COUNT, blocks, replace=False)] += share * part * ROWS * COUNT / blocks
        return y

    daily = 1 + 0.5 * np.sin(2 * np.pi * 14 * place / COUNT)
    return {
        "0.1%, steady": even(1e-3),
        "0.02%, steady": even(2e-4),
        "0.01%, steady": even(1e-4),
        "0.05%, daily swings of a half": even(5e-4, daily),
        "0.02%, daily swings of a half": even(2e-4, daily),
        "0.05%, in 3% of the time": even(5e-4, abs(place / COUNT - 0.6) < 0.015),
        "0.03%, grows 400 times": even(3e-4, np.exp(6 * place / COUNT)),
        "0.03%, 1% in one row group": bursts(3e-4, 0.01, 1),
        "0.03%, 3% in 3 row groups": bursts(3e-4, 0.03, 3),
        "0.03%, 3% in 30 row groups": bursts(3e-4, 0.03, 30),
        "0.1%, half in 320 row groups": bursts(1e-3, 0.5, 320),
        "0.1%, log-normal by row group": even(1e-3, chance.lognormal(0, 0.5, COUNT)),
        "0.1%, Pareto 1.2 by row group": even(1e-3, 1 + chance.pareto(1.2, COUNT)),
        "0.1%, first row group of each file": even(1e-3, place % BLOCKS == 0),
    }


def play(y: np.ndarray, seed: int, without: str) -> tuple[int, bool] | None:
    """The row groups read by ready, and whether the bounds held."""
    chance, whole = np.random.default_rng(seed), COUNT * ROWS
    hits = chance.poisson(y.reshape(-1, BLOCKS).sum(axis=1) * RANKING / whole).astype(float)
    rows = np.full(CHUNKS, BLOCKS * ROWS)
    own = guesses.guess(hits[None], rows, np.ones((1, CHUNKS), np.bool_))
    share, tickets = (np.repeat(each * ROWS, BLOCKS) for each in (own.shares[0], own.tickets))
    share = share * (without != "guess")
    fewest = max(hits.sum() * ESTIMATING / RANKING, LEAST)
    pull, cap = ESTIMATING / whole / fewest, min(fewest, MOST_EFFORT * LEAST)
    pointed = chance.exponential(size=COUNT) / (pull * y)
    efforts = np.minimum(
        np.where(pointed < cap, pointed, np.inf), chance.exponential(size=COUNT) / tickets
    )
    ratio = np.nanmax(share / tickets)
    aims = fit.Aims(np.zeros(1, bool), pull * ONE, np.array([cap]), share.sum() * ONE, ratio * ONE)

    def bounds(totals: fit.Totals) -> tuple[float, float, float]:
        tau = totals.tau[0, :, 0] * (without != "tau")
        return totals.values.item(), *gamma.allowance(totals.covariances.item(), tau, Z)

    def shortfall(totals: fit.Totals) -> float:
        value, above, below = bounds(totals)
        return max(above, below) / (ERROR * value)

    effort = pointers.FIRST_EFFORT * LEAST
    while len(at := np.flatnonzero(efforts < effort)) < COUNT / 4:
        read = fit.Blocks(y[None, None, at], share[None, None, at], pull * y[None, at], tickets[at])
        found = fit.Fit(aims, read, effort)
        if shortfall(totals := found.totals()) <= 1:
            value, above, below = bounds(totals)
            return len(at), value - below <= y.sum() <= value + above
        enough = (
            e for e in effort * pointers.STEPS if shortfall(found.totals(e)) <= pointers.MARGIN
        )
        if not (effort := next(enough, 0.0)):
            break
    return None


@np.errstate(all="ignore")
def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs="?", default=400)
    parser.add_argument("--without", choices=["guess", "runs", "tau"], default="")
    args = parser.parse_args()
    if args.without == "runs":
        guesses.LEAST_EVIDENCE = np.inf
    print("| Cell | Median read | Ready | Held |\n| --- | --- | --- | --- |")
    for name, y in tables().items():
        results = [play(y, seed, args.without) for seed in range(args.seeds)]
        done = [each for each in results if each]
        read = np.median([each[0] if each else COUNT for each in results]) / COUNT
        held = np.mean([each[1] for each in done]) if done else np.nan
        print(f"| {name} | {read:.2%} | {len(done)} | {held:.1%} |", flush=True)


if __name__ == "__main__":
    main()
