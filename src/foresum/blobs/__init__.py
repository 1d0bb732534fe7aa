"""Immutable bytes, named by their hash and kept on every coordinator."""

from foresum.blobs.drafts import owning_drafts, owns_drafts
from foresum.blobs.local import BlobReader, LocalBlobStore, blob_id, owner_of
from foresum.blobs.replicated import FEW_BLOBS, Blobs

__all__ = [
    "FEW_BLOBS",
    "BlobReader",
    "Blobs",
    "LocalBlobStore",
    "blob_id",
    "owner_of",
    "owning_drafts",
    "owns_drafts",
]
