# K278: A GIFT import cut an option at a sharp sign, and showed a title after a direction mark

An independent, model-run test of the pages left these as leads. Each was reproduced in the parser's tests.

| Input | Wrong result | Now |
|---|---|---|
| `{=F# major ~G major}`, `{=Use #include ~Use import}` | The options `F` and `Use` | Refused with the line, and the two ways to write it |
| `\begin{cases}x=1\\nu=2\end{cases}` | One row, with the letter ν | Refused: a line break or a command |
| U+200F before `::title::`, a comment or a weight | The title, the comment or `%50%` became text, and a weighted option counted in full | Read like the file without the marks |

**Cause.** GIFT's grammar starts feedback at every `#`, and the import drops feedback. The rule that reads `\\nu` as `\nu` ignored that an environment has rows. The parser finds syntax after white space, and Unicode's direction marks are none.

**Limit.** No rule can tell every literal `#` from feedback: `{=Apartment#5 east ~House}` has the form of `{=Paris#5 points ~Rome}`, and is read as Moodle reads it. That is valid GIFT, whose feedback the manual says is dropped, so it is no known issue.
The parser refuses the placements in which the sign is usually text, which since a review include a bare number, as in `Apartment#5`. Moodle's exports escape it, and are not checked.

Removing all direction marks was rejected, because one at the start of a text sets its direction on the page.

**Tests.** `TestImportKeepsTheQuestionOrNamesTheCause` and `TestDirectionMarksBesideTheSyntaxChangeNoQuestion`. Both failed before the change.

A related lead is no bug: the questions "What is Co?" and "What is CO?" form one group, as `docs/floor.md` specifies.
