# A list of codes that began `ID,Indonesia` lost that row

**Found by:** An independent test of the clients and readers.

**How it showed:** The file had no header, and was accepted.

**Cause:** A usual heading such as `ID` vouches for a first line. But `ID`, `CD`, `COD` and `CC` are also the codes of
places.

**Fix:** It does not vouch for a line that names one of those places. Dropping these headings instead would refuse
ordinary files such as `ID,Bundesland`, which has the same form. A code that is a heading in some other list is still
taken for one.

**Test:** `test_a_place_whose_code_is_a_heading_is_not_taken_for_a_header`, in `tests/tables/test_ordinary_files.py`.
