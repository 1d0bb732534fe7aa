"""The problems with a file that something is decided by. Any other is only told of."""

from typing import Literal

Flaw = Literal["open", "overtaken", "falsely null"]
"""A program has it open for writing, it changed as it was read, or its footer hides its values."""


class Flawed(ValueError):
    def __init__(self, message: str, flaw: Flaw) -> None:
        super().__init__(message)
        self.flaw = flaw
