# A mathematics board

The board had one pen. Four renderers must agree on anything new: the live page, the notes, the PDF and the MP4 export.
`web/test/mathematics-board.test.ts` compares their pixels. The options below were weighed on paper, and only the chosen ones were built.

| Feature | Chosen | Rejected |
|---|---|---|
| Lines, arrows and ellipses | The teacher's page makes an ordinary stroke, so no renderer changes. An ellipse has 73 points | Shape kinds on the wire save about 250 bytes an ellipse, and need geometry in every renderer and in the eraser |
| Highlighter | One bit of the stroke. The page draws highlights on a second canvas, which has no pixels until it is needed | On the main canvas, each 60 ms of a translucent stroke redraws the whole page. The blend mode "darken" avoids that, but is invisible on a dark slide |
| Pointer | A board event that changes no state. It is stamped, so it keeps in step with the speech, and it is recorded. It costs no more than writing | A media track would work without a quorum, but relays, WHEP and the recorder would each need to learn it |
| Grid | A set of pages in the state's header, 129 bytes | Strokes could be erased and undone by accident. A slide could not lie on another slide |
| Insert page here | Indexes stay, and the header lists each inserted page with its predecessor, in 3 bytes. The header's 4,000 bytes allow 128 | Shifting indexes would redirect every queued operation, upload and page transfer. A whole permutation needs 2 KB |
| Tablet | A role of its own, which connects as a moderator does | A second teacher's session would take the epoch. Forwarding through the laptop fails beside a WHIP encoder |

## Two writers

An upload on the laptop and New page on the tablet both choose the first unused index. In either order, students would have seen a slide of the
upload. So a tablet's new page is always an insertion, which floor control refuses if the page exists. It also refuses a page's upload to an inserted page.

Each device mirrors the board's undo records, to show an undo at once. It drops that mirror when strokes change that it has not queued, and then
reads the session's own copy of the history.

Relays still prefetch slides by index. A student who joins on an inserted page therefore gets the next slide only at the turn.
