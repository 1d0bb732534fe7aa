# The web page

## The problem

The page must make an answer's grade plain, stay quick on 10 million rows and 20,000 chunks, show
users' text as text, and install with `pip` alone.

## What was chosen

- **Plain modules, and no framework.** A bundler would put Node between a clone and a wheel. The
  price is `dom.js`, some 60 lines. It never parses a string as markup, and the content security
  policy forbids inline script besides. No framework was tried.
- **Error bars are drawn against the target.** On a bar of the value's own length ±2% is a pixel
  or two. So a bound at distance d, with target t, is drawn at d / (d + 2t) of the way to the edge:
  the target is always the middle third, and "no bound" is the edge.
- **The coordinator works out each measure's widest headline error.** The page holds one page of
  rows, and headline rows may lie outside it. It also lets the plot fetch a skipped version with
  `limit=0`.
- **Snapshots are parsed twice**, the second time with every number quoted, because `JSON.parse`
  rounds past 2⁵³ and an exact answer must keep its digits.
- **The map is a canvas.** Sorting and drawing 20,000 chunks took 43 ms in Chromium with no GPU.

## What was wrong at first

- Pages had 100 rows. Laying them out took 16 to 27 ms, against 2 to 9 for four rows (load average
  89 on 32 cores), so they now have 50.
- Running chunks were bright orange. A sweep hands out every chunk at once, so the map was a wall
  of orange that hid the machine classes.
- Parquet downloads were guessed to be bound by compression. They were bound by dictionaries that
  the writer then gave up. CPU time for 2.06 million rows of three numbers:

  | Writer | Seconds | MB |
  | --- | --- | --- |
  | Defaults | 0.312 | 22.6 |
  | No dictionaries | 0.083 | 20.5 |
  | Dictionaries of up to 128 KB (chosen, as keys that repeat still get one) | 0.086 | 20.1 |
  | No dictionaries, Zstandard | 0.115 | 18.6 |
