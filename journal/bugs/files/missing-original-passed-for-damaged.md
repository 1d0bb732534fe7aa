# An original that was missing for a moment passed for damaged

A repair tried to copy a file just while its folder was moved away. The proof that followed failed too, so the original counted as
damaged for ten minutes, though it was back at once. The file had no replica meanwhile, and a drain of its worker failed. Two seeds of
thirteen in the model of files showed it.

A missing file now proves nothing, and a source that has failed a copy is tried again after 10 s, not 60.
