# The same upload was refused after an upgrade

**Found by** an independent test of upgrades.

**How it showed.** `db.upload("top", frame.head(7))` was "added differently" when it was repeated.

**Cause.** Earlier releases stored a slice with the values that followed it as padding. An old upload was stored anew only if
its types changed.

**Fix.** It is stored anew if its bytes would differ.

**Test.** `test_an_earlier_releases_slice_is_renewed_to_what_the_same_upload_would_store` in `tests/purge/test_categories.py`.
