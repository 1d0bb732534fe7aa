# A carriage return in a quoted value got a row of nulls refused

**Found by:** An independent comparison of what files read as, before and after the fix for a spreadsheet's lone empty row.

**How it showed:** A CSV file with Unix line ends and a row of nulls was refused if one of its first values held a CRLF, as
text from a web form does.

**Cause:** The rule looked at the ends of lines, even those inside quotes.

**Fix:** It looks at the ends of records.

The refusal was later undone, and this fix and its test went with it: see lone-empty-row-was-counted.md.
