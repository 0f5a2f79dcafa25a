# K115: a stolen relay could harm more than its own viewers

**Found by** the work on [a relay's authority](relay-authority.md), as K71. It is only partly fixed.

## Fixed

| Power | Cause | Fix | Test |
|---|---|---|---|
| Disconnecting another relay's student | A relay cannot verify a student's ticket, yet ended older sessions at once | It announces the student's sessions, the newest first. A core verifies the proofs, and names the replaced one | `TestRelayCannotDisconnectAStudentOfAnotherRelay` |
| Announcing false cores | Any node signed a change, and signed a child node's without a check | Gateways sign each change, and so do cores. Nodes verify it from children and from parents | `TestRelayCannotAttestAChangeOfCores` |
| Asking a core to host a class, or sending a relay floor control's messages | The mesh refused only listed messages | [It now permits only listed ones](k111-revocations-and-keys.md) | `TestEachRoleSendsOnlyItsOwnMessagesOnTheMesh` |

The planned fix for the first was a signature in each student's ticket. The cores' proofs already decide the same between relays, so joins gain no work.

**Cost.** An older session on the same relay worker ends 50 ms and one round trip to a core later, as one on another relay does. While the relay reaches no core on the mesh it stays,
until the next announcement, which follows every minute. A change of the cores is 57 bytes longer.

## Still open

| Power | Expected failure | Possible fix |
|---|---|---|
| Giving a core false events without a quorum, including a mute or a start | `TestRelayCannotGiveACoreAForgedEvent` | See below |
| Naming false cores in a ticket, at a relay that does not have the class yet | `TestRelayCannotGiveAnotherRelayFalseCoresInATicket` | Gateways send every running class's route to the relays. A ticket has no room for a signature |
| Marking any class's attendance as incomplete | `TestRelayCannotMarkTheAttendanceOfAClassWithoutItsStudentsAsIncomplete` | A gap needs the proof of one session of that class |
| Watching any class | `TestRelayCannotWatchAClassWithoutAViewer` | A subscription needs such a proof, which hubs and recorders lack |
| Showing its viewers false events or media | `TestRelayCannotShowItsViewersAForgedEvent` | Clients verify the cores' signatures |
| Making requests for its own students | `TestRelayCannotInventARequestOfItsOwnStudent` | Clients sign their requests |

**A failed attempt.** Cores that never recover from a relay take no false event. That broke five tests of promises without a quorum, among them
`TestClassGoesOnAfterAllCoresRestartWithoutFloorControl` and `TestQuizKeepsItsCloseAlthoughTheCoresLoseItsStamp`, and was undone. A relay must instead keep a
`stream.SignedLog`, as the teacher does, for a core's `Restorer`. That needs state keys that relays lack, and signatures that survive a hop between relays.

**A lead.** A forged connection shares its student's work budget at that worker. One simulated flood of requests did not delay the student's hand. The allowance for pages was not tried.
