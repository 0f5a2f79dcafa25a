# A spreadsheet converted names to booleans and dates

**Found by** the project's own import into LibreOffice ([attendance](../decisions/attendance.md)): `TRUE` became a boolean and `March 3` a date. It was left alone, for fear of hitting real names.

**Cause.** Only digits with punctuation counted as convertible.

**Fix.** Booleans and error values get the apostrophe too, and so does text that is numeric once English month names, AM and PM are removed. That needs a digit,
so `May` and `April June` stay as they are.

`WAHR` and `3 марта` were still converted in other languages. `internal/api/spreadsheet_words.txt` now has the booleans, months and currencies of 59 languages,
from the locale data of LibreOffice and CLDR, and digits of any script count. An apostrophe before every cell would need no list, but it is visible, and breaks lookups by user ID.
LibreOffice 7.4 imported 4,203 such texts in ten languages, and converted 28 to 109 in each. After the escaping it converted only `5 zł`, for which the currencies were added.
Excel was not run.

**Cost.** A name that is such a word in any of the languages gets the apostrophe, such as `Salah` (Indonesian for false) or `Marta 3`.

**Tests.** `TestBooleansAndDatesStayText`, `TestBooleansAndDatesOfOtherLanguagesStayText`.
