# One delayed answer could discard a backlog of strokes

**Found by** an independent, model-run reading of the clients, and shown by the test below.

**Cause.** The page limited the number of its unanswered operations, but the session limits their span of sequences, and rejects the rest.
Runs with 2,400 pending strokes at 35% loss did not meet that limit.

**Fix.** The page limits the span.

**Cost.** A backlog pauses after 512 operations while the oldest has no answer.

**Test.** "one delayed answer…" in `web/test/board-recovery.test.ts`.
