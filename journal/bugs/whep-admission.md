# WHEP admitted banned students, and ignored their other sessions

Found by an independent, model-run test of the connectors. A feed stands for its viewers, and lacked three things that a relay does for each student.

| Symptom | Cause | Fix |
|---|---|---|
| Behind 4,000 bans, a banned student got 201 | The feed waited a fixed time | An offer waits until the feed has the log's newest event |
| A student heard their own voice | Every slot went to every viewer, and only WHEP replaced WHEP | A viewer gets no frame of its own grant. The feed asks the cores for newer sessions every 2 s |
| After a gateway's death, 45 s of absence counted as attended | Every visit had session 0, which looks like a failover | WHEP sessions are numbered |

Without a quorum, or if no core stamps the remaining events for 4 s, a viewer is admitted by what the feed knows, and a later ban ends the session.

The first version announced WHEP sessions as a relay does. But each reconnection is a new session, so a phone that woke up would have ended
its student's turn on a laptop. A WHEP session therefore replaces no client.

**Cost.** A student's offer takes one read of floor control, up to the playout delay while the teacher draws, and 1 s without a quorum.

**Tests.** `TestAdmissionWaitsForAcknowledgedBans`, `TestStudentGetsOnlyOthersVoices`, `TestNewerClientReplacesAStudentsWHEPSession`.
