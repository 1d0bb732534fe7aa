"""Says what has become of originals that no table names, for the sake of their replicas."""

from collections.abc import Callable
from functools import cache
from pathlib import Path

from foresum.model.table import Chunk
from foresum.tables.replicas import Fate, Label, Trace
from foresum.tables.sources.mounts import CheckFolders, check_folders, folder_of
from foresum.tables.sources.rewinding import FindRewound
from foresum.tables.stores import storage


def trace(
    order: Trace, name: str, data: Path, find_rewound: Callable[[FindRewound], list[str]]
) -> list[Fate]:
    @cache
    def of_folder(folder: str, noted: tuple[tuple[str, int], ...]) -> Fate:
        found = check_folders(CheckFolders({}, [folder], dict(noted), order.tenancy), data)
        if noted and not found.lost:
            return "deleted"
        return "taken away" if found.remade else "unknown"

    def fate(label: Label) -> Fate:
        home = label.homes[name]
        chunk = Chunk(0, label.path, label.fingerprint, label.size, stamps=(home.stamp,))
        try:
            if (data / label.path).stat().st_ctime_ns != home.stamp:
                storage.check(str(data / label.path), chunk)
        except FileNotFoundError:
            if find_rewound(FindRewound({label.path: home.stamp}, home.folders)):
                return "unknown"
            return of_folder(folder_of(label.path), tuple(home.folders.items()))
        except (OSError, ValueError):
            return "unknown"
        return "there"

    return list(map(fate, order.labels))
