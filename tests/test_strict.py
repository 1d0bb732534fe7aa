"""A stored record may gain fields, but a user's request may not have unknown ones."""

import msgspec
import pytest

from foresum.model.codec import decode, encode
from foresum.model.job import Job, Request, Tolerance
from foresum.model.strict import whole


def test_a_job_that_a_later_release_stored_still_opens():
    job = Job("j", "ann", 1.0, Request("FROM t", targets={"n": Tolerance(0.1)}), "table", None)
    later = msgspec.to_builtins(job)
    for part in (later, later["request"], later["request"]["targets"]["n"]):
        part["novelty"] = [1]
    assert decode(encode(later), Job) == job


@pytest.mark.parametrize(
    ("extra", "message"),
    [
        ({"eror": 0.1}, r"unknown field `eror` - at `\$`"),
        ({"targets": {"n": {"relativ": 0.1}}}, r"unknown field `relativ` - at `\$.targets.n`"),
    ],
)
def test_a_misspelt_option_is_refused_by_name(extra, message):
    sent = {"sql": "FROM t", **extra}
    with pytest.raises(msgspec.ValidationError, match=message):
        whole(sent, msgspec.convert(sent, Request))
