"""What a versioned bucket keeps.

There a plain DELETE only adds a marker, and the bytes stay as an older version until that is
deleted by its id. That is so too once versioning is suspended.
"""

from collections.abc import Iterator
from typing import NamedTuple
from xml.etree import ElementTree

from foresum.tables.stores import s3
from foresum.tables.stores.s3_client import Request

_LISTED = "Key", "VersionId", "IsLatest"


class Version(NamedTuple):
    url: str
    id: str
    is_marker: bool
    is_current: bool
    """Whether it is what a read gives."""


def are_kept(unused: str) -> bool:
    """By deleting an object that is not there, which needs no right beyond a writer's."""
    reply = s3.send(Request("DELETE", unused.removeprefix(s3.SCHEME)))
    return reply.headers.get("x-amz-delete-marker") == "true"


def under(url: str) -> Iterator[Version]:
    bucket, _, folder = url.removeprefix(s3.SCHEME).partition("/")
    query, place = {"versions": "", "prefix": folder and f"{folder}/"}, dict[str, str]()
    while True:
        with s3.listing(f"the versions in {url}"):
            page = ElementTree.fromstring(s3.send(Request("GET", bucket, query | place)).body)
        for tag in "Version", "DeleteMarker":
            for entry in page.iterfind(f"{{*}}{tag}"):
                key, id, latest = (entry.findtext(f"{{*}}{name}", "") for name in _LISTED)
                is_marker = tag != "Version"
                is_current = latest == "true" and not is_marker
                yield Version(f"{s3.SCHEME}{bucket}/{key}", id, is_marker, is_current)
        if page.findtext("{*}IsTruncated") != "true":
            return
        key, id = (page.findtext(f"{{*}}Next{name}Marker", "") for name in _LISTED[:2])
        if place == (place := {"key-marker": key} | ({"version-id-marker": id} if id else {})):
            raise OSError("the store's listing of versions does not go on")


def delete(version: Version) -> None:
    s3.send(Request("DELETE", version.url.removeprefix(s3.SCHEME), {"versionId": version.id}))
