# The page asked a known user for a token

**Found by** a test of the page with two users.

**It showed** the sign-in dialog again after a good token: for good if the address named a job that the user may not
read, as it does after another user signs out, and once if an earlier call's refusal came late.

**Cause.** Every refused read was taken for a bad token.

**Fix.** The page asks for a token only if the list of tables is refused, and with the token that it still has.

**Test.** `tests/web/test_users.py`. It meets the late refusal only by chance.
