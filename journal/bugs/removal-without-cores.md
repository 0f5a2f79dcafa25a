# Open: a removal without cores outlasts its minute

**Found by** an independent, model-run test of the fix of K21. A student was removed while every core was down, and was still refused 105 s later.

**Cause.** The minute counts from the event's stamp, which only a core or the teacher can give.

**No fix was tried.** Stamps never decrease, so the event would need a field for the time that it has waited. The error keeps a removed student out for at most one more minute.

**Test.** `TestRemovalWithoutCoresEndsAfterItsMinute`, expected to fail.
