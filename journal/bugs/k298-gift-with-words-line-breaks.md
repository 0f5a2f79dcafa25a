# K298: A GIFT file with Word's line breaks lost a question

**Found by** an independent, model-run test of the clients.

**Symptom.** A question behind a comment and Shift+Enter vanished with status 200. A comment behind such a break reached the students.

**Cause.** Word saves that break as a vertical tab, which the import converted only after it had split the lines and dropped the comments.

**Fix.** One function splits the lines at both characters. Errors still count only line feeds, as editors do.

The same test named three smaller changes of a question, which are fixed too:

- The first line of a `<pre>` lost its indentation.
- `"correct": ["Ca"]` without such an option selected A and C. Letters of mixed case are refused.
- The shorthand `font: 12pt Symbol` and Word's raised text were dropped. They are unsupported, like their other forms.

**Tests.** `TestWordsLineBreaksEqualLineFeeds` and five cases of `TestImportKeepsTheQuestionOrNamesTheCause`. The finder's script passes.

A second test of this fix and of [K278](k278-gift-signs-and-direction-marks.md)'s found ordinary files that they refused or split: `100 °C#right`, the font Segoe UI Symbol, and a premise that ends in `\}` or in a line break. Those import again.
An ambiguous `#` now counts as unsupported, so the page imports the file's other questions.
