# Charts, narrow screens and pages

## The problem

A laptop showed 11 of a month's 30 days as eleven-digit numbers, a second measure's bounds lay off the
screen, and a phone cut numbers in half. Turning the pages of a large answer lost clicks, and was reported
to take a second.

## What was chosen

- **Charts are drawn here, in about 300 lines.** The page has no build step and loads nothing from elsewhere,
  so a library would have to be copied into the project. None was tried. Places are shares of an axis and
  labels are HTML, so CSS does all resizing.
- **A panel for each measure.** On a shared axis, a count beside a sum of micros is a flat line.
- **The table measures itself.** It drops its gauges, stacks its margins and becomes cards, each only if it
  still overflows. Breakpoints by screen width cannot know how many columns an answer has.
- **Rows are fetched 1,000 at a time.** A stored page has up to 16 MB, which the gateway reads and hashes for
  any of its rows. On 11.5 million sorted rows, 50 took 19 to 36 ms and 1,000 took 24 to 26. So the page keeps
  eight blocks and fetches the next as the reader nears it. A cache of stored pages in each gateway would save
  the same reads, but holds hundreds of MB and still costs a round trip a click. It was not built.
- **A click moves from the page last asked for.** It moved from the page shown, so clicks during a fetch all
  asked for the same page.
- **Options are restored as JSON text.** Parsed and written again, the parameter `2.0` becomes an integer, and
  a 62-bit seed is rounded.
- **Older jobs are paged by the last one shown,** since with an offset each new job would shift the list.

## What was not found

A page did not take a second here. From click to rows, on loopback with one coordinator at a load average of
22 on 32 cores, seven clicks each:

| Sorted answer | Before, ms | After, ms |
| --- | --- | --- |
| 11.5 million rows, in stored pages | 25 to 55 | 20 to 33 |
| 400,000 rows, inside the manifest | 34 to 92 | 20 to 31 |

What is left is laying out 50 rows, at a load average of 28. A slow disk or link would stretch each fetch, and there is now one for 20 pages.
