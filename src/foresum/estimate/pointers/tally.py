"""Tallies in which some groups have their totals from pointers, in place of the sample's."""

import numpy as np
import pyarrow as pa

from foresum.estimate.gamma import Places
from foresum.estimate.pointers.aiming import Aim, places_of
from foresum.estimate.pointers.fit import Aims, Blocks, Fit, Totals
from foresum.estimate.pointers.frame import Frame
from foresum.estimate.pointers.measure import terms_in
from foresum.estimate.study import Study
from foresum.estimate.tally import Pointed, Tally, floats


class Reading:
    """One whole wave, beside the sample's `plain` tally of the same chunks."""

    def __init__(
        self,
        study: Study,
        frame: Frame,
        aim: Aim,
        plain: Tally,
        effort: float,
        blocks: Places,
        found: pa.Table | None,
    ) -> None:
        """`found` has the totals of these blocks, and perhaps of others."""
        only, self._plain = aim.groups, plain
        self._terms = terms = [t for t in terms_in(only, study.plan) if plain.tau[t].any()]
        self._groups = places_of(study, plain, only)
        (shares, tickets), by_term = aim.spread(frame), aim.worths(frame)
        may_count = plain.room.taus[terms].any(axis=1)
        worths = may_count * np.reshape([by_term[t] for t in terms], may_count.shape)
        at, rows = frame.chunks(blocks), frame.likely_rows(blocks)
        sums = np.zeros((1 + len(terms), len(only), len(blocks)))
        if found is not None:
            found = found.filter(np.isin(frame.numbers(found), blocks))
            cells = found["_aim"].to_numpy(), blocks.searchsorted(frame.numbers(found))
            for own, name in zip(sums, ["pull", *(f"y{t}" for t in terms)], strict=True):
                np.add.at(own, cells, floats(found[name], 0)[:-1])
        ratios = np.where(tickets > 0, shares / tickets, 0)
        aims = Aims(
            ~np.isin(terms, study.reach.unsigned),
            np.array([only[f"_pull{t}"].to_numpy() for t in terms]).reshape(-1, len(only)),
            only["_cap"].to_numpy(),
            (worths * frame.rows) @ shares.T,
            (worths[:, None] * ratios).max(axis=2),
        )
        guesses = worths[:, None, at] * shares[:, at] * rows
        self._fit = Fit(aims, Blocks(sums[1:], guesses, sums[0], tickets[at] * rows), effort)

    def tally(self, foreseen: float | None = None) -> Tally:
        """Or the one that a greater effort should give, which bounds nothing."""
        plain, (values, covariances, tau) = self._plain, self._fit.totals(foreseen)
        values = values + np.array(plain.subtotals)[self._terms][:, self._groups]
        own = np.isfinite(values).all(axis=0) & np.isfinite(covariances).all(axis=(0, 1))
        own &= self._groups >= 0
        tau = np.maximum(tau, plain.tau[self._terms, :, None])  # which a quantile still needs
        totals = Totals(values[:, own], covariances[..., own], tau[..., own])
        return _with(plain, self._terms, self._groups[own], totals)


def at_best(plain: Tally, terms: list[int]) -> Tally:
    """As if pointers left no variance. They cannot lower the sample's τ."""
    values = np.array([plain.total(t)[:-1] for t in terms])
    tau = np.array([plain.group_tau(t)[:, :-1] for t in terms])
    totals = Totals(values, np.zeros((len(terms), *values.shape)), tau)
    return _with(plain, terms, np.arange(plain.size - 1), totals)


def _with(plain: Tally, terms: list[int], groups: Places, totals: Totals) -> Tally:
    values, covariances, tau = (np.zeros((*own.shape[:-1], plain.size)) for own in totals)
    values[..., groups], covariances[..., groups], tau[..., groups] = totals
    is_pointed = np.isin(np.arange(plain.size), groups)
    return plain.with_pointed(
        {
            t: Pointed(is_pointed, values[i], dict(zip(terms, covariances[i], strict=True)), tau[i])
            for i, t in enumerate(terms)
        }
    )
