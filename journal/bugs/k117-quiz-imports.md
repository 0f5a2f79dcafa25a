# K117: Quiz imports changed questions and options

**Found by** four independent, model-run tests: of floor control, of users' files, of plain use and of the pages. `If $0<x<1$, which is <b>largest</b>?` became `If $0largest?`.
`{=$HOME ~$PATH}` became one option, `$\{0\}$` lost its braces, a list lost its numbers, and JSON's `$\tan x$` became a tab and "an x".

**Cause.** Patterns guessed what a file meant, and whatever they did not know was dropped.

**Fix.**

- A question is read by Moodle's grammar, and again with each formula as a literal. If both readings are valid and divide the answers differently, it is refused.
- Within a formula, each backslash is classified once. Escaped braces are an argument's or a set's by what precedes them, and a formula that has both, or an unknown command before one, is refused.
- Only a well-formed tag that is closed is markup, and any other `<` is text. Elements, styles and attributes that cannot be shown are refused. The page keeps indentation.
- An empty line ends a question, unless it lies inside the answers or directly before them.
- An option that loses a `#`, or that becomes equal to another, is refused.
- In JSON, a control character that is the start of a TeX command is refused. So is a letter that is also another option's text, unless the quiz names its `kind`, as every reply does.

**Options.** Moodle's grammar alone was rejected: it refuses `$\frac{1}{2}$`, which is what teachers type, and silently splits `{=$5~m$ ~$6~m$}` into four options.

**K229.** An independent, model-run test of this fix found six more cases, three of them new. With `kind`, an array's element `"AB"` was read as two letters, although it was an option's text.
Moodle's export of a formula without a command was read as typed, so `{10}^{-3}` was refused. `\\x` lost its line break. `&nbsp;` and `pre-wrap` lost their indentation, `text-decoration-line` was dropped, and an image with a `<` in its `alt` became text.
Only the form of a reply now stands for letters. An export is recognized by its comment, or by its title and format. A doubled backslash before one or two variables is a line break, and an indented paragraph is refused.

**K254.** Another such test found three more. `"correct": 2` named the second option although another was `2.0` or `$2$`; that is now refused. TeX's space `\:` became a colon; it is now kept beside an operator or an
unescaped `=`, and refused before a unit. `\neq` and `\tan` became control characters between dollar signs with inner spaces, and are now refused there too.

**What remains.** Bold and italic text becomes plain. Two dollar signs that look like a formula, as in `$HOME/$USER`, are rendered as one. `\n` outside a formula is a line break, as in Moodle.

**Tests.** `TestImportKeepsTheQuestionOrNamesTheCause`, and `TestGeneratedQuizzesSurviveEveryWayOfWritingThem`, which writes 2,000 quizzes in eight ways. Both failed before the fix.

## Word and Google Docs

A review found that the fix refused much of what these programs write, because they use styles in place of elements. `styles.go` now reads a span's `vertical-align` and underline, `list-style-type`, and a paragraph's
indentation, which becomes spaces. Bookmarks, `<meta>` and more harmless styles are dropped. The samples in the test were written by hand from the programs' known output; neither program was run.

The same work found silent changes. Text in the font Symbol ("p" for π) and hidden text are now refused. The indentation of `text-indent` and of the `margin` shorthand was lost. In text files, Google Docs' page break
became part of a question, and a weight with an en dash part of an option. Word's line and page breaks were refused as control characters.

94 variants of three sample files, with other encodings, line endings and typing errors, gave the same quizzes or a message with the cause.

**Tests.** `styles_test.go`.
