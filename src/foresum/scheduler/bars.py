"""The workers that a stage or a build gives, for a while, only the work that no other can do.

A failed fetch has two ends. The caller is blamed if it reached few of its peers, and otherwise
those peers are. Only a worker that is not barred is believed, so the work ends up on some that can
reach each other, or at worst on one.

A task ends at its first failed fetch, so a worker that is cut off may accuse its peers one by one.
Its accusations therefore add up, and once it is barred, those barred on its word alone are freed.
"""

LEAST_SECONDS = 60.0


class Bars:
    def __init__(self) -> None:
        self._until: dict[str, float] = {}
        self._accusers: dict[str, set[str]] = {}
        """Of each worker that was barred as others could not reach it."""
        self._freed = set[str]()
        """None is freed twice, so that two cannot take turns for ever."""

    def __bool__(self) -> bool:
        return bool(self._until)

    def at(self, now: float) -> set[str]:
        self._until = {name: until for name, until in self._until.items() if now < until}
        return set(self._until)

    def add(self, name: str, now: float, age: float) -> None:
        """For as long as the work has taken so far, which is enough to do its part elsewhere."""
        self._until[name] = now + max(LEAST_SECONDS, age)

    def lift(self, name: str) -> None:
        self._until.pop(name, None)

    def culprits(self, caller: str, peers: set[str], unreached: set[str], now: float) -> set[str]:
        """Who is to be barred, as `caller` could not reach some of the `peers` that it needed."""
        if caller in (barred := self.at(now)):
            return set()
        self._accusers = {name: by for name, by in self._accusers.items() if name in barred}
        for name in unreached & self._accusers.keys():
            self._accusers[name].add(caller)
        fresh, others = unreached - barred - {caller}, peers - barred - {caller}
        earlier = {name for name, by in self._accusers.items() if by == {caller}}
        if fresh and len(fresh | earlier) > max(1, len(others | earlier) // 2):
            found = {caller}
        else:
            found = fresh
            self._accusers |= {name: {caller} for name in fresh}
        for name, by in self._accusers.items():
            if by <= found and name not in self._freed:
                self._freed.add(name)
                self.lift(name)
        return found
