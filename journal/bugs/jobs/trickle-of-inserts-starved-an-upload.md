# A trickle of INSERTs starved another user's upload

**Found by** an independent test of scale.

**How it showed.** Beside four INSERTs a second, an upload of 120 MB never returned, and its coordinator wrote 10 GB.

**Cause.** Every growing write rewrote one key. It was read before the blob was stored, and each try stored the blob again.

**Fix.** Blobs are stored first, and a large one is only spared from the sweep on a later try. The quotas are then claimed
from running totals, by a key for the holder.

**Test.** `test_one_users_write_does_not_spoil_anothers` and `test_a_large_draft_is_written_once_unless_it_has_gone`.
