# K143: the browser lesson failed on a slow machine

**Found by** CI, on a host that needed 1,375 s in place of 1,050. The first subtest of `web/test/lesson.test.ts` failed, and the assertion is not known.

**How it showed.** The runs had four CPUs of a busy virtual machine. With pauses of 50 ms to 2 s, of one process or of all, 4 of 6 runs failed with skipped or repeated syllables.
Without pauses, 2 of 15 runs of the subtest reported a repetition at the promotion, both while a second lesson shared the CPUs. No run had a picture that went backward or preceded its stroke.
No race in the product was found. Four lessons at once on four CPUs do not finish, and still do not.

**Causes.** All are in the test.

1. *Concealment read as a syllable.* If a frame is late just after a sound begins, the player repeats a period of a wrong pitch, and the probe reads "1, 0, 1". That was the failure without pauses, and so the probable one in CI.
   `Voice` alone shows it in virtual time, in 42 of 2,156 cases, for at most 40 ms. Opus's concealment, whose pitch falls, does the same after an omission: a decoder alone gives "6, 5".
2. *Speech that the machine did not play in time.* A stall becomes delay, and playout drops what is 1 s late. A pause of 740 ms cost two syllables.
3. *A delay of over a sentence.* The sentence repeats every 1.5 s, so such a delay read as 12 skipped syllables and a repetition.
4. By reading, the parts on stage ended when the teacher had heard enough, whether or not the student had.

**Fix.** `support/stalls.ts` records waits of 80 ms or more from its own timer and the kernel's steal time, run-queue wait and process states. The audio clocks would also have excused a product that blocks its audio thread.
An omission is excused only if it is no longer than the stalls during it and the 4 s before, and those total 400 ms. Without that minimum a planted omission passed, after stalls of 336 ms. The least before a real one was 977 ms.
No stall excuses a repetition or a picture. A fragment of up to 40 ms that does not belong between its neighbours is ignored.
Each part still needs ten heard syllables, and now waits for both listeners. The 300 ms for a mute exclude stalls.

**"A mute discards the speech that waits for a stalled output"** hung once under pauses. The first guess was that the suspended context starves the upstream within a second, but a mute still left after 2.5 s, and none after 4 s.
The notice of the suspension also disables the button for 600 ms. Which of the two it was is not known. The page now checks and clicks the button in one task.

**`echo.test.ts`** failed in both runs with pauses of all processes. That is K53's lost device buffer, which has its own expected failure. Its limits now apply outside the 3 s after a stall.
With those included, the echo must stay below the share that shows a missing canceller.

**Tests.** `syllables.test.ts` covers the rules. Planted defects fail the real tests: 300 ms dropped at the promotion, 240 ms repeated at the failover, a mute that keeps the queue, and a microphone without cancellation.

**Cost.** The measurement takes about 15% of a CPU. A repetition of 30 or 40 ms is no longer seen. On a machine that stalls all the time, the lesson cannot see an omission, and the echo test only a missing canceller.
Their diagnostics show how much was excused. The replacement has had no independent check.
