"""The former names of `model.cells`."""

from foresum.model.cells import CellReport as GroupReport
from foresum.model.cells import Delegation
from foresum.model.cells import Delegation as Roster

__all__ = ["Delegation", "GroupReport", "Roster"]
