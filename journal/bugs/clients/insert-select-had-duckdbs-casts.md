# `INSERT ... SELECT` over Postgres stored other values than Postgres

**Found by** an independent test of an analyst's week.

**How it showed.** A mean of 2.5 became 2, 0.285 became 0.28, and 1 PM became 1 AM. `VALUES` in brackets or with a last comma took a common type first.

**Cause.** Only a plain `VALUES` got its columns' casts before the translation.

**Fix.** `writing.with_casts` puts them into every form. A float goes into a decimal by its 15 digits, and a long constant by its text. The differential test then found `1e3` stored as the text `1000.0`, a float from 1e15 with no exponent, and `1e20::numeric` with a float's binary digits.

**Test.** `test_each_form_has_postgress_casts` and `test_random_writes_store_what_postgres_stores` in `tests/writes/test_casts.py`.
