# K201: After a power loss, the class time ran twice

An independent, model-run test of the cores created a class at a gateway whose clock was 45 s fast, and cut the power after 40 s of speech without a stroke.
The class time then went back by 39 s. The replay mixed two parts of the lesson, a speaker's voice was trimmed as being after the turn, and a student lost 40 s of time attended without a mark.

## Cause

With no peer or child that had the clock, a core restarted it at the class's age, or at the last event's stamp. The earlier clock can be ahead of that age by the accepted
error of a wall clock, and frames and visits leave no stamp.

## Fix

A restarted clock now starts after every time that it may have had, by two bounds that use no wall clock.

- Each core writes its classes' times to `data/NAME.clocks` once a second, and restarts 2 s after the stored one. That needs no quorum.
- Floor control sends the last time at which a core has reported the teacher. A core that did not host the class until then starts 11 s after it, which covers the interval between reports.

A core whose clock is already running raises it to either time without the margin. Adding a fixed minute to every restart was rejected, because the lead would grow with each one.
Floor control's bound alone fails without a quorum, and would add its margin whenever an idle class is hosted again. Relays' reports are not used, since a stolen relay could move the clock for good.

## Cost and limits

A core with a class makes one small synced write a second. After a restart, the class time can be ahead by 2 s, or by 11 s on a core without the file.
A time can still repeat if a wall clock was ahead and the core that restarts the clock has no current file: by up to 10 s if floor control's bound
arrives late or is no newer than the file, and by the wall clock's error until another core or a quorum returns. No running node knows that time.

`TestClassTimeNeverRunsTwiceAfterAPowerLoss` shows each bound alone. `TestClassTimeNeverRunsTwiceWithoutAClockFileOrAQuorum` is the expected failure without either.
