# K201: After a power loss, the class time ran twice

An independent, model-run test of the cores created a class at a gateway whose clock was 45 s fast, and cut the power after 40 s of speech without a stroke.
The class time then went back by 39 s. The replay mixed two parts of the lesson, a speaker's voice was trimmed as being after the turn, and a student lost 40 s of time attended without a mark.

## Cause

With no peer or child that had the clock, a core restarted it at the class's age, or at the last event's stamp. The earlier clock can be ahead of that age by the accepted
error of a wall clock, and frames and visits leave no stamp.

## Fix

A restarted clock now starts after every time that it may have had, by two bounds that use no wall clock.

- Each core writes its classes' times to `data/NAME.clocks` once a second, and restarts 2 s after the stored one. That needs no quorum.
- Floor control sends the last time at which a core has reported the teacher. A core starts 11 s after it, which covers the interval between reports.

A core waits for floor control's bound, unless it has had no quorum for 500 ms. A running clock that proves to be behind a bound is raised with its margin.
At first the core did not wait, raised its clock without the margin, and trusted a file that was about as new as floor control's bound. Each left up to 10 s that repeated.
Adding a fixed minute to every restart was rejected, because the lead would grow with each one.
Floor control's bound alone fails without a quorum. Relays' reports are not used, since a stolen relay could move the clock for good.

## Cost and limits

A core with a class makes one small synced write a second. After a restart of all nodes, the class time can be ahead by 11 s.
A class's first audio waits for one answer of floor control, or for 500 ms without a quorum.

`TestClassTimeNeverRunsTwiceAfterAPowerLoss` and `TestClassTimeNeverRunsTwiceOnACoreThatStoppedBeforeItsPeer` show the bounds.

## No fix is possible without a current file or a quorum

Such a core must start a clock, because the teacher's audio may not wait for floor control. All it knows is the class's age by its wall clock. It sees the same whether the class is new, or has run on a clock
with any lead. A fixed margin does not help: the earlier clock may have been started with that margin too, and would then lead every start that lacks it, also with correct wall clocks.
So time can repeat until a quorum or a core with a current file returns. If the last reports before the power loss had no quorum, only such a core ends it.
`TestClassTimeNeverRunsTwiceWithoutAClockFileOrAQuorum` is the expected failure.
