# K106: A timely quiz answer was refused, or neither scored nor marked

## How it showed

| Found by | Case |
|---|---|
| An independent, model-run test of floor control | An answer waited at a relay behind a partition, and the teacher ended the class. It got `ClassEnded`, and the report said that the student had not answered |
| An independent, model-run record of clients under faults | A majority's disks stalled for 13 s while the teacher opened a quiz of 10 s and reloaded. The quiz appeared 2.4 s after its close |
| A review of eased checks | An answer whose relay had died was marked as unverified, but its choice was dropped |
| Swarm seed 44101490 | A region's clocks stepped by 418 ms, and a tap 31 ms before the true close was refused |

## Causes and fixes

**The end of the class.** `Book.recordChoice` refused every answer after the end. The end publishes the results as a reveal does, so it now has
the same rules. An answer counts if its node has kept it since before the result was public. One that was chosen before the end and arrived
within 3 s after it is unverified, because the student could have read the result by then.

**The mark came too late.** It was written with the refusal, after 30 s. A student who left earlier got no mark at all, with or without an end.
Floor control now stores the mark and the choice when it first sees a timely receipt after the reveal, and removes both if the signer's copy arrives.
Scoring such a choice is not possible: a modified client can collect a receipt for each option, and present the right one afterwards.

**A stale stamp.** An epoch gives the waiting events the time at which it was proposed, and nothing bounds the time to its commit. Replicas cannot
see that delay, because an entry's wall time also dates the append. But the new holder stamps a later event only once it has the epoch, so that stamp is
current. `listRestarts` therefore follows the epoch with `EventQuizRestart`, from whose stamp the duration counts. The same function repeats a
teacher's close, which had refused the answers given during the stall, and a removal ([K121](k121-late-epochs.md)). A core also reports an opening
whose stamp was over 500 ms in transit from the holder.

**Small steps.** Only steps of over 500 ms extended a quiz. The limit is now 150 ms, which is about the variation of a playout delay.

## Rejected and failed attempts

- The first design let each core report how late it got the opening. It needs a state on the core that a restart loses, lets one cut-off core double a
  long quiz, and can extend a quiz without end if each extension is itself late. It was not built.
- With only the restart, the original reproduction still failed. A player applies an old stamp at once, and a current one after its delay, so the quiz
  seemed closed for that long. The event before the epoch now moves the close to `MaxStamp`.
- Sending each answer to two relays would score more answers after one relay's death. It doubles the peak of a quiz, and a modified client ignores it.

## Cost

Wire version 8, and rules of disk format 9. A core's stall of 150 to 500 ms now extends a quiz. A step of up to 150 ms still shortens it by that much.
An answer that reaches floor control only after the class has left memory, 15 minutes after its end, is refused; its relay's silence marks the report.

## Tests

`TestTimelyAnswerIsScoredOrMarkedWheneverItReachesTheLog`, `TestEveryDurationCountsFromTheEventsArrivalAfterADiskStall`,
`TestAnswerCountsUntilAStalledCloseArrives`, `TestQuizCountsFromItsArrivalAlthoughItsStampWasInTransit` and `quiz-with-a-small-step.yaml`.
