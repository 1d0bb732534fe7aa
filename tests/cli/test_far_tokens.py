from unittest.mock import Mock

import pytest
from click.testing import CliRunner

from foresum.cli import main, options


@pytest.mark.parametrize("expires", [1.8e12, 1e18, 1e300])
def test_a_token_that_all_but_never_expires_is_listed(monkeypatch, expires):
    facts = {"id": "t1", "user": "svc", "groups": [], "issuer": "", "operator": False}
    token = Mock(**facts, first_used=0.0, expires=expires, revoked=None)
    monkeypatch.setattr(options.Address, "connect", lambda _: Mock(tokens=lambda: [token]))
    done = CliRunner().invoke(main, ["tokens", "list", "--url", "http://127.0.0.1:1"])
    assert done.exit_code == 0 and "after 9999" in done.output
