"""The stage still imports `Stealing` by this name."""

from foresum.planner.stealing import Stealing

Stragglers = Stealing
