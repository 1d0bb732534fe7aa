# Numbers with separators, and dates, were ordered as text

Found by a trial of the known issues on real processes.

**How it showed.** The greatest of `1,200` and `900` was 900, and the latest day was last year's.

**Cause.** Only the table warned.

**Fix.** Each file notes such columns, and the same refusal of queries covers them. Files that 0.6.0 inspected lack that note
until their table is added again.

**Test.** `tests/tables/test_doubtful_order.py`.
