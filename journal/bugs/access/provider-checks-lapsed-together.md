# All of a provider's tokens lapsed together

**Found by** a review of the fix that made checks end with their keys.

**How it showed.** Keys were fetched only once they were five minutes old. An outage of seconds just then gave every token 503.

**Cause.** Nothing renewed them before they were needed.

**Fix.** Keys that are in use are fetched again in the background once they are a minute old. So a busy gateway outlasts
any outage of under four minutes, and still takes no token after five.

**Cost.** Two requests a minute for each gateway, after which each token is verified again.

**Test.** `tests/access/test_oidc_moves.py`.
