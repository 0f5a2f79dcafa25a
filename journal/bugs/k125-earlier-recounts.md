# K125: A quiz's revealed counts lacked accepted answers

A review of eased checks found that the simulator excused an answer which was accepted after the next quiz had opened. The scores had it, but no event did,
because `EventQuizRecount` applies to the newest quiz. Without the excuse, `answers-after-the-next-quiz.yaml` failed.

Floor control now appends `EventEarlierRecount`, which names its quiz and has all of its results. It is a new kind, since a program that takes
`EventQuizRecount` for the newest quiz would otherwise show wrong counts. The class's state still holds only the newest quiz. No event follows the end of a class, so an answer
that is accepted after it is only in the report.

The cost is an event kind of wire version 8. The excuse is gone from `check/quiz.go`, and `TestRecountNamesAQuizThatALaterOneHasReplaced` shows the event.
