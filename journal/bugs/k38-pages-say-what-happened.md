# K38: pages dropped actions silently, or claimed what did not happen

**Found by** an independent, model-run test of the pages in Chromium.

| Find | Symptom and cause | Fix |
|---|---|---|
| W8 | A reload lost a pending removal from the stage, Leave stage or hand, which were only in memory | They are stored, releases by their invitation so that they end no later turn. The next page names every other unconfirmed action |
| W11 | End class goes over HTTP, and overtook pending strokes | It waits for strokes and uploads, unless the teacher drops them. The last screen then says so |
| W13 | After the link expired, the ticket kept the teacher in the class, but HTTP requests failed | A teacher's or moderator's join returns a token of 24 hours for that class's ID. It cannot join |
| W15 | A file dropped during an upload was ignored, and a reload cut an upload short | Files are queued, and the next page names the unfinished ones |
| W16 | A quiz reached waiting students, and a shared screen was said to | New quiz waits for the start, and the notice follows the class's state |
| W17 | Floor control accepted a dismissal, a close and an invitation that could have no effect | `floor/conflicts.go` refuses them. An invitation's command carries its arrival time, because the log has no other current class time |
| W18 | A late answer read "You did not answer". Removing an upright slide stretched its strokes. The PDF skipped blank pages. The screen after Leave never changed | The answer is called late. A written page gets a white slide of the same size. Blank pages stay. That screen polls the class |

**Cost.** Like a ticket, a session token outlasts the withdrawal of the academy's key, and ends with the ticket key. The new refusals apply only to
entries of format 4. Removing a slide through the API still gives its page the ratio 16:9.

**Tests.** `pending-actions.test.ts`, `class-end.test.ts` and `slide-upload.test.ts` in `web/test`, `internal/floor/conflicts_test.go` and
`internal/gateway/session_token_test.go`.
