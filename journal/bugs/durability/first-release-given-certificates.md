# Three coordinators of the first release, upgraded and given certificates at once, never formed a quorum

**Found by** an independent test of upgrades.

**How it showed.** Each member listened for TLS, while its peers called it in plain HTTP.

**Cause.** With certificates, only a socket was sought as a member's former address.

**Fix.** A plain port is sought too. It is the port that TLS needs, so the member moves to a socket first, and from there
to TLS. Each step may be cut short and done again.

**Test.** `test_three_may_be_given_certificates_in_the_same_stop` in `tests/upgrade/test_releases.py`.
