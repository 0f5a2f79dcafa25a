# K243, K244 and K255: The page hid or changed a quiz's options

**Found by** an independent, model-run test of the clients, in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| K243: among H, O, C and N, the third option had no text | Each option that equaled its letter was taken for a placeholder | Only a quiz whose options all equal their letters is one about the board |
| K244: editing the marks changed the option "1", line break, "2" to "12" | A text `input` drops line feeds | Each option has a `textarea` |
| K255: the own results rendered the text between `$HOME` and `$PATH` as a formula | Formulas were searched in the whole sentence | Each option is searched alone |

**Cost.** If a teacher fills in only some options, the others show their letter twice.

**Test.** "an edited quiz keeps an option's lines" in `web/test/small-screens.test.ts`, and `web/test/own-results.test.ts`.
