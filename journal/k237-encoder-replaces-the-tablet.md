# K237: An encoder locked out the teacher's tablet

An independent, model-run test of [K113](k113-replaced-teachers-and-batches.md)'s fix joined by laptop, and then taught through an encoder with another user ID. Every tablet of that teacher ended at its first stroke, also after a new join. In 4a4d6b9f it wrote.

Floor control took the encoder for another teacher. A takeover now ends only the tablets that had joined before it. Whoever can join a new tablet has a teacher's token, and could take the class back.

A tablet that joined before the encoder still ends once, and loses that stroke, because no session says that it is an encoder's.

`TestTabletWritesBesideAnEncoderWithAnotherUserID` shows the fix, and expects the failure of the rest.
