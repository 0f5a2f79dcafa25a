# K53: the echo suppressor silenced a new speaker for half a minute

**Found by** an independent, model-run test of the pages in Chromium (W9).

**Symptom.** While the teacher's microphone carried a 10 ms tick every 400 ms, a new speaker was not heard for 34 s.

**Cause.** Each sound closed the microphone for 500 ms, and only its own 10 ms counted toward the 1.2 s after which the suppressor stops.

**Fix.** It also stops once it has silenced 1.5 s of input above -40 dBFS. Echo alone ends the suppression by the first rule. A limit on
elapsed time [had already failed](browser-playout.md#echo): the canceller learns from sound.

**Cost.** If the second rule ends the suppression, the canceller may not have converged, and the next voice can echo for a second.

**Still open (J26).** A new speaker who talks over another voice loses up to those 1.5 s, and a device that underruns leaks echo. The
level detector of the earlier entry could not tell early echo from speech. A fix needs a canceller of our own, which was not attempted.
No gate can do it: during double talk, each frame has both the speaker's words and the echo. Restarting the suppressor after each underrun would trade the echo
for more lost words. The expected failure for the echo feeds the suppressor a modelled leak, because a real overload leaks only now and then.

**Tests.** `web/test/voice.test.ts` and `web/test/echo.test.ts`.
