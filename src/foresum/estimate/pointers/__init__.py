"""Pointers: a sample's matching rows choose which blocks to read, for cells that it holds thinly.

    estimate = a guess for every block + (total - guess) / chance for each block that is read

The ranking sample alone chooses the groups and makes the `guesses`. A block is read if it draws a
ticket, which goes by those guesses, or if a row of the estimating sample points at it. Each row
does so at a rate in proportion to its values, which `measure` gets by thinning. So a block's chance
is `1 - exp(-hazard)`, and its hazard is known once it has been read. A block that holds much is
all but sure to be read, however its rows are bunched, and that gives τ.

All hazards are proportional to one number, the *effort*, and a greater effort reads more of the
same blocks. The estimating sample says how great it must be, as it does of a depth.
"""

from foresum.estimate.pointers.pointers import Pointers, Pointing, Standing

__all__ = ["Pointers", "Pointing", "Standing"]
