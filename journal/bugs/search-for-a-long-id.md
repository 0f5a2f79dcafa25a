# A search refused a student's whole ID

**Found by** an independent, model-run test of the clients.

**Cause.** A query was limited to the 200 bytes of a name, although it also matches IDs, which have up to 255. The error named the limit, but the manual did not.

**Fix.** The limit is that of an ID, and `FindStudents` documents it.

**Test.** `TestStudentIsFoundByTheLongestID`.
