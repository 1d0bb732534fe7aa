# A list of codes that began `ID,Indonesia` lost that row

**Found by:** An independent test of the clients and readers.

**How it showed:** The file had no header, and was accepted.

**Cause:** A usual heading such as `ID` vouches for a first line. But `ID`, `CD`, `COD` and `CC` are also the codes of
places.

**Fix:** It does not vouch for a line that has such a code and names that code's place. Dropping these headings instead
would refuse ordinary files such as `ID,Bundesland`, which has the same form. A code that is a heading in some other
list is still taken for one.

An independent test of the first fix found that it missed `ID,Republic of Indonesia`, and refused the header
`ID,English,Indonesian`. So the place may be part of a field, and the language counts only as the first field that is
no code.

**Test:** `test_a_place_whose_code_is_a_heading_is_not_taken_for_a_header` and
`test_a_language_or_another_codes_place_may_be_in_a_header`, in `tests/tables/test_ordinary_files.py`.
