# A spreadsheet converted names to booleans and dates

**Found by** the project's own import into LibreOffice ([attendance](attendance.md)): `TRUE` became a boolean and `March 3` a date. It was left alone, for fear of hitting real names.

**Cause.** Only digits with punctuation counted as convertible.

**Fix.** Booleans and error values get the apostrophe too, and so does text that is numeric once English month names, AM and PM are removed. That needs a digit,
so `May` and `April June` stay as they are. Other languages' words are not recognized, and no spreadsheet was run again.

**Test.** `TestBooleansAndDatesStayText`.
