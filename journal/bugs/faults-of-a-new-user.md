# Faults that a new user met in the pages

**Found by** independent, model-run tests that used the pages of 35f0f1e9 in Chromium. The start during a screen share is in [its own entry](../decisions/first-page.md).

## Lost work, leaks and wrong answers

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After another teacher's takeover, a tablet showed "Saved". Its refused Clear page wiped the new teacher's writing when it joined again | A tablet learned of its replacement only from an answer. It went on receiving the board, so its `SeenIndex` made the stored operation look current | The tablet sends `CheckSession` after each epoch and foreign change. `CloseSession` calls a replaced tablet's operations obsolete, also after its teacher has taken the class back | `TestTakeoverMakesTheOperationsOfAReplacedTabletObsolete`, `two-devices.test.ts` |
| New page and then the left arrow showed the deck's last slide | New pages went to the end | Every new page follows the present one, also that of Delete page. Past 128 insertions it goes to the end, with a notice | `start.test.ts` |
| The data saver showed "Loading…" for a whole screen share | A style rule from before the stills covered them. The test read the canvas, and not what was visible | The placeholder covers only a screen that is not received | `slides.test.ts` |
| An expired link played an old download during the live lesson | A refused token counted as being offline | It gets a message and the list. An offline device still plays its only download, with a notice and the date | `download-list.test.ts` |
| "What is Co?" and "What is CO?" got one reply | Questions were compared without letter case | Only spaces and final punctuation are ignored. The search still ignores case | `TestQuestionsThatCanMeanDifferentThingsAreNotGrouped` |
| A moderator's Dismiss all closed the teacher's shortlist, and left batches against its dialog | A shortlisted group has no holder | It spares both, and each role's dialog says what it closes. So do the dialogs of a group | `TestOnlyTheTeacherDismissesTheShortlistWithAllQuestions` |
| Offline replay time reached the attendance only when that recording was opened again | Only a player reported it | Every page with a link that covers the lesson does | `download-list.test.ts` |
| A healthy speaker was "late or with gaps" | The diagnosis took the connection with the last packet, which can be the backup core's. Moderators and tablets never report, and always looked late | It prefers the connection with a report, and says so if there is none | `TestDiagnosisNamesTheFirstFaultOnThePath` |

**Rejected.**

- Dropping a tablet's queue in the page when its session ends as replaced. A newer tab of the same browser ends it in the same way, and must inherit that queue. A reload before the refusal would also have bypassed it.
- Ignoring the case of a question's first letter. "Mpc" and "mpc", or "M or m?", start a question too. Two rows for one question cost only a second reply.

## Things that stopped or misled

| How it showed | Fix | Test |
|---|---|---|
| Leave reloaded the same player, and a reload lost a player that a button had opened | The player puts its recording in the URL. Leave opens the list | `rewind.test.ts`, `download-list.test.ts` |
| A download showed raw TeX offline | It stores the renderer | `download-list.test.ts` |
| A student who was behind at the class's end lost the position | The player continues there | `rewind.test.ts` |
| `$ x^2 $` was no formula, and one long GIFT question refused the whole file | Spaces are allowed around a command, a power, or a variable with an operator. A question beyond a limit is skipped | `formulas.test.ts`, `TestQuestionsBeyondALimitAreSkipped` |
| A reload in a lesson that overran opened the next one | The tab's history entry holds the lesson. The URL does not, because a bookmark of it would stay there | `course-changes.test.ts` |
| One tap removed a download | It asks first | `download-list.test.ts` |
| A remote turned no page after a click in a list | Page keys scroll a list only after Tab has moved the focus | `two-devices.test.ts` |
| A reloaded tablet's main button took the class over | It returns to the tablet, and teaching there asks first | `two-devices.test.ts` |
| A long title cut "Pending: waiting for the servers" | The title gives way | `two-devices.test.ts` |
| An admin token in curly quotes broke the operator's tab | Quotes and spaces are removed, and any other wrong token gets the gateway's refusal | `operator.test.ts` |

## Smaller faults

`page-details.test.ts` tests each.

| How it showed | Fix |
|---|---|
| A wide formula was cut, so two options looked equal | It shrinks to its box. The box scrolled already, but a phone shows no scroll bar |
| An answered quiz could not be closed | It can, and returns with its result |
| A microphone that was off stayed off in the next class | The choice holds its class's ID. A reload must not open it, and a camera that is off stays off |
| A reload during an upload left blank pages | The next page deletes the reserved pages that were never shown and have no undo history |
| A canceled lesson vanished | The list names it for a week, unless its name has been created again |
| Ranking was gone after a reload | A student has the button whenever the newest quiz has a result and its card is not shown |
| "Quizzes added" counted earlier ones | The page reads the list before the import |
| An author who had left stayed "Invited…" | After 8 s the staff see "No answer. They may have left" |

**The invitation is not refused.** Floor control learns of arrivals and departures up to 10 s late, so it would sometimes refuse a student who has just
returned. An exact answer needs the cores to report that the invited student has connected.
