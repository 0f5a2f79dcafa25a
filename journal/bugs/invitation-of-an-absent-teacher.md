# A delayed invitation left a speaker on stage without a teacher

**Found by** an independent, model-run test of the fixes to requests and the class lifecycle.

**How it showed.** A teacher at a cut-off core invited a student and left. After the repair the student accepted, and no timeout freed the slot.

**Cause.** The invitation executed after a core had taken the epoch, and cores take each such invitation for a moderator's.

**Fix.** A teacher's invitation stays pending until that session holds the epoch again.

**Cost.** After the teacher's return, it waits up to 500 ms for its repetition.

**Test.** `TestInvitationOfAnAbsentTeacherWaitsForTheReturn`.
