# Two columns of an earlier release's upload compared as text

**Found by:** An independent test of uploads.

**How it showed:** They shared 2,000 ordered categories. After the upgrade `now > was` was wrong, unless the query named another upload.

**Cause:** Each column was converted alone, and got its own `ENUM`. Only a job of several uploads pooled them.

**Fix:** Every job pools them, and so does one that is renewed by an upgrade.

**Test:** `test_an_earlier_releases_columns_share_their_enum`, in `tests/purge/test_categories.py`.
