# K237: An encoder locked out the teacher's tablet

An independent, model-run test of [K113](k113-replaced-teachers-and-batches.md)'s fix joined by laptop, and then taught through an encoder with another user ID. Every tablet of that teacher ended at its first stroke, also after a new join. In 4a4d6b9f it wrote.

Floor control took the encoder for another teacher. A takeover now ends only the tablets that had joined before it. Whoever can join a new tablet has a teacher's token, and could take the class back.

A tablet that had joined before the encoder still ended once, and lost that stroke, because no session said that it was an encoder's. The claim of an epoch now does (wire version 8, disk format 9).
An encoder has no board, so it takes the board from nobody. The earlier teachers' tablets end when a device with a board takes over, or when a tablet of the encoder's user writes.
The client sets the flag. A false one only weakens its own takeover.

**Cost.** One byte in a claim. A substitute who uses only an encoder does not end the earlier teacher's tablet.

**Tests.** `TestTabletWritesBesideAnEncoderWithAnotherUserID` covers eight orders of takeovers, and `encoder.test.ts` runs a real encoder.
