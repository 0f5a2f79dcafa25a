# Quizzes and attendance claim only what is known

Several rules guessed between two histories that give the same log, and each wrong guess told somebody something false.
From disk format 8, floor control takes the harmless side. The earlier rules remain only to replay earlier logs. All figures are simulated.

| Histories that look alike | Earlier rule | New rule | Cost |
|---|---|---|---|
| A dead core, or one that serves a lesson behind a partition | No gap once anybody has time attended | Every silence is a gap | A core that is down for over 15 s marks its classes |
| A core's pause, or a jump of its clock | Three witnesses decide | Every jump extends the quiz | A pause of 8 s extends a quiz by 8 s |
| One timely receipt, or one for each option | Refused as late | Refused and reported as unverified | One more refusal and field. Accepting it would allow cheating |
| No further answers, or answers behind a partition | Counts are shown as final | They are "received so far" | The check no longer demands an answer that is acknowledged after the next opening was sent |

## Two swarm seeds

Seed 58301731 is the table's last row: a partition of 32 s holds answers until the next quiz opens.

In seed 96700281, three timely taps were refused. One core's clock jumped by 7.8 s early in the quiz, and the students followed it. Another
core took the same step about 6 s later, after the close on its own clock. Its report came first, counted as a step after the close, and made
the other report look like a repetition. Now every step extends a quiz that is still open.

The first guess was that a restarted core had closed the quiz without knowing of the step. Comparing every core's reading with the log's
clock changed nothing in the trace, and was reverted.
