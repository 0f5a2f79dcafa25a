# Restarted cores adopted any state from the teacher's client

**Found by** the design of [epochs](../decisions/epochs.md), which documented the trust. A model-run reading of the code found that it outlasts the outage.

**How it showed.** Simulated: without a quorum, a teacher's client claimed 1,000 events and sent an empty snapshot. Viewers applied it.
Nodes ignore events below their index, so no ban or end would reach the class after the quorum's return.

**Cause.** The `Restorer` could not tell the class's events from invented ones.

**Fix.** A node signs each snapshot, event and page that it sends to a teacher, for the class and its log epoch. The teacher keeps those
bytes in a `stream.SignedLog` and returns them. The core verifies each, and applies them together once it has them all, so that no old
stage takes effect meanwhile. A modified client can only withhold events, and the log continues any prefix.

**Rejected.** A signed digest of the state: cores can give an event different stamps, so two honest states can differ, and a digest would
hash every changed page again. Removing the `Restorer` would silence the speakers when all cores and relays restart.

An independent, model-run test found that speakers then waited for the session's whole history: 21 s for 2 MiB at 1 Mbit/s. The teacher now gets a
newer snapshot, with its bans and prompts, after every 64 KiB of events. A core starts from that one, and rebuilds the board from the older events afterwards.

The board itself still dated from the join. So after 32 MiB of events joiners got none, and an independent, model-run test of the operator's tools showed
that nothing was recovered after a rotation of the ticket key. The teacher now loads the whole board again for a newer snapshot: after 16 MiB of events, and when
the signatures' key changes. A signature's first byte names its key, and each renewal of the ticket brings a snapshot.

An independent, model-run test showed that speakers then waited for that whole board. The newer snapshot now serves as soon as it has its bans and prompts.

The same test found that the shown page loaded ahead of video, although the teacher had it: 10 s of a speaker's video were lost on 1 Mbit/s. A flag in the
request now gives every page the background rate. A first version also dropped that page's position in the order, and a joiner then had no video after a restart.

Mutes and attestations kept their first signature, so restarted nodes refused the students' copies after a rotation, and a mute without a quorum was lost (simulated).
A node now signs and sends them again with each renewal of a person's ticket. That costs up to five small chunks a minute.

Pages and events that the teacher had yet to load again were useless once the old key was retired. They are now signed with a key that derives from the ticket key, the class and its log epoch.
During a rotation, a teacher's node attests both such keys, each encrypted with the other. A restarted core that has only the new ticket key gets that attestation from any client,
and verifies the old signatures. A replacement in one step gives no node both keys, so it still voids them all. The attestation adds about 135 bytes to each person's renewal for the
rest of that class, and each signature costs two more HMACs.
Signing each item anew by its digest was rejected: the board is mostly small events, whose digests are as large as they are.

An independent, model-run test of failovers found that the next `key add` dropped the first key from that attestation. It now keeps one retired key, for 61 more bytes, until
the key that encrypts it is retired too. A teacher who has not loaded the board again by then still has useless pages (`classtest/next_rotation_test.go`). Keeping the whole chain
was rejected: the attestation would outgrow a datagram, and a leaked key would stay valid for the class's life.

**The last case went with its cause.** The signatures depended on the ticket key at all. They now use the proof key, which [outlasts rotations](../decisions/relay-authority.md) and which
only a replacement changes. That ends every session, and so every teacher's copy. The state keys, their attestation and the reload of the board after a rotation are deleted
(`TestTeacherRestoresPagesAfterTwoKeyRotations`). A leaked proof key stays valid until it is replaced, as it already did for students' requests.

**Cost.** 8 bytes for each event toward the teacher, and a SHA-256 of each page that a teacher loads.
Joiners wait for the upload of up to 16 MiB of strokes.

**Tests.** `classtest/forged_state_test.go`, `TestJoinerGetsTheBoardFromTheTeacherOfAVeryLongSession`, `classtest/key_rotation_test.go`, `TestStateSignatureOutlastsRotationsAndNeedsTheProofKey`.
