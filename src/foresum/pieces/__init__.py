"""A worker's one store of pieces, and the one fetch that moves them between workers.

`model.pieces` says what a piece is. Any process may write or read one, given the worker's folder:

    pieces = PieceStore(folder).of(job_lease(job))
    with pieces.draft() as draft:
        draft.append(7, b"some rows")
        draft.commit("f1-s20")
    for part, data in pieces.open("f1-s20").select(Parts(0, 8)).parts(): ...

The worker's own process fetches with a `Fetcher`, and answers its peers with a `PieceServer`.
"""

from foresum.pieces.extents import LocalPiece
from foresum.pieces.store import Draft, LeasedPieces, PieceStore

__all__ = ["Draft", "LeasedPieces", "LocalPiece", "PieceStore"]
