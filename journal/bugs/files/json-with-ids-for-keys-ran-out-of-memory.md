# A small JSON file with ids for keys ran out of memory

Found by a trial of the known issues on real processes.

**How it showed.** 900 rows, each with another key in one object, could not be added.

**Cause.** It was not the width of the struct, as had been guessed: 900 keys of numbers took 0.2 s. For each field of text,
inspection made a list of the whole object, and it looked for times in all the fields in one query.

**Fix.** Fields are read directly, 32 at a time, and a cheap test rules most out first. The file now needs under 256 MB, and
keeps its type.

**Test.** `tests/tables/test_stated_text.py`.
