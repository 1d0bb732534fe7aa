"""An operator who does what a stale table's message says, and only where doubt is justified."""

import re
import shlex
import subprocess
import sys
from collections.abc import Iterable, Set
from dataclasses import dataclass, field
from pathlib import Path

PATH = re.compile(r"logs/(?:\w+/)*\w+\.parquet")
COMMAND = re.compile(r"`foresum tables refresh t ([^`]*)`")
DOUBT, MORE = "may have been deleted", re.compile(r"and \d+ more")


@dataclass
class Operator:
    """Each ground is good for one command. Any other staleness stays, and so fails the run."""

    url: str
    doubts: set[str] = field(default_factory=set)
    """The files of which the pool cannot know whether they were deleted or lost."""
    outdated: set[str] = field(default_factory=set)
    """The paths at which a restored table has a file that has since been ended or replaced."""
    successors: set[str] = field(default_factory=set)
    """The paths at which a user has put a new file, though no witness saw the old one go."""
    leftovers: dict[str, Path] = field(default_factory=dict)
    """By path, where bytes lie that nobody meant to count."""

    def read(self, messages: Iterable[str], files: Set[str]) -> None:
        """Settles one cause, as the others may change with it. The `files` should count."""
        causes = [part for message in messages for part in message.split("; ")]
        for cause in causes:
            if DOUBT in cause:
                options = self._for_doubt(cause, causes, files)
            else:
                options = self._for_dispute(cause, files)
            if options is not None:
                print(f"  {options} for: {cause}", flush=True)
                command = "-m", "foresum", "tables", "refresh", "t", "--url", self.url, *options
                subprocess.run([sys.executable, *command], capture_output=True, check=False)
                return

    def _for_doubt(self, cause: str, causes: list[str], files: Set[str]) -> list[str] | None:
        """The commands that it spells out settle all doubts, so they suit only if all are alike."""
        named = set[str]().union(*(_paths(each) for each in causes if DOUBT in each))
        if not named <= self.doubts:
            return None
        unwanted, is_whole = named - files, not any(map(MORE.search, causes))
        if is_whole and unwanted in (named, set()):
            paths, options = named, _spelled(cause, "--remove" if unwanted else "--keep")
        elif path := min(unwanted or named - self.leftovers.keys(), default=None):
            paths, options = {path}, ["--remove" if unwanted else "--accept", path]
        else:
            return None
        self.doubts -= paths if options else set()
        return options

    def _for_dispute(self, cause: str, files: Set[str]) -> list[str] | None:
        """A command that it spells out is for the first path."""
        first = min(named := _paths(cause), default="")
        if "is back" in cause or "than the file that the table counts" in cause:
            if first in self.leftovers:
                self.leftovers.pop(first).unlink()
                return []
            if first in self.successors:
                self.successors.remove(first)
                return _spelled(cause, "--accept")
        elif "than a replica that is set aside" in cause and first in self.outdated:
            self.outdated.remove(first)
            return _spelled(cause, "--remove")
        elif "with forget_absent" in cause and named and named <= self.outdated - files:
            self.outdated -= named
            return ["--forget-absent"]
        return None


def _paths(cause: str) -> set[str]:
    return set(PATH.findall(cause.partition("(")[0]))


def _spelled(cause: str, option: str) -> list[str] | None:
    return next((shlex.split(c) for c in COMMAND.findall(cause) if c.startswith(option)), None)
