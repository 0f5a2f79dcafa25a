# K225: A clock step while no core ran shortened a quiz

Swarm seed 47300299 found this, and also fails at 4a4d6b9f. The class's only core was down for 6 s, and a relay's clock stepped forward by 8.9 s meanwhile.
A student's timely answer then had a receipt from after the quiz's deadline. It stayed pending, and would have been refused at the reveal.

## Cause

Cores report the steps that they observe, and floor control extends the quiz by them. The restarted core took the relay's clock as its first, so it observed no step.

## Fix

A core that starts the class clock from a child's, because no peer has it, reports that clock's lead over the class's age as a step. While a peer runs, that peer observes the step.

The first attempt reported the whole interval since the last class time that the core knew. That extended a quiz after every restart of all cores, which `TestQuizKeepsItsCloseAlthoughTheCoresLoseItsStamp` forbids.

The cost is that a restart of all cores during a quiz also extends it by an earlier lead of the class clock, or by the lag of the core's wall clock.

`quiz-with-a-step-while-no-core-runs.yaml` is the shrunk seed, and fails without the fix. The original seed passes too.
