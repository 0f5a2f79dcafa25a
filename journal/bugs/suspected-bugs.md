# Suspected bugs of 4a4d6b9f

The independent, model-run tests and reviews of 4a4d6b9f also listed leads that they had not shown. This table has the result for each that could lose data, leak or answer wrongly.
The leads keep the numbers of their reports. D stands for the review of the design, and J for that of this journal.

Each named test has passed after the last of these fixes, except where a row says that it was not run. A test of a bug that is *fixed as* also failed before its fix. For one that was *fixed earlier*, that was not repeated.

| Lead | Suspicion | Result | Shown by |
|---|---|---|---|
| Recording 3 | Removed or replaced captions stay on the recorders | Fixed earlier by K112 | `TestReplacedCaptionsAreRemoved` |
| Recording 5 | An erasure that reuses a revision after a rollback is ignored | Fixed earlier by K112 | `TestErasureWithARevisionFromBeforeARestoreIsApplied` |
| Recording 6 | A recorder whose disk stalls without an error counts as recording | Fixed earlier by K102 | `TestStalledDiskIsAWriteError`, which is new |
| Recording 7, operations 3 | The steps of a restore also move the recordings away | The manual had since named the floor nodes, and now has the exact path | Read only |
| Recording 8 | A lost class's recording cannot be deleted or erased | Fixed earlier by K112 | `TestErasureAndDeletionReachRecordingsThatARestoredBackupLacks`, `TestErasureFromACourseNamesALostClassThatHasTheStudent` |
| Recording 9 | An export lacks a screen that is shared without a microphone | Fixed earlier by K123 | `TestScreenWithoutAMicrophoneIsExported`, which is new |
| Operations 1 | An erasure archives a class early, and drops other students' visits | Fixed earlier by K105 | `TestErasureDoesNotDiscardTheLateVisitOfAnotherStudent` |
| Operations 2 | With a recorder down, an erasure never reaches older classes | Fixed earlier by K112 | `TestErasureReachesEveryStoreOrNamesTheClassAsPending` |
| Operations 5 | A restore marks the whole term's reports | Fixed earlier by K210 | `TestRollbackMarksOnlyTheLessonsThatItCanHaveInterrupted` |
| Operations 6 | `selftest` sends webhooks about a class that the academy does not know | No bug: it holds a real class, named `selftest-…`, and the events are true. The manual tells receivers to answer 2xx to events that they ignore | Not run again |
| Floor 1 | A class of over 256 MiB is never transferred | Fixed earlier by K262 | `TestReplicaCatchesUpWithAPartThatExceedsAMessage` |
| Floor 3 | 50,000 questions cannot be read within 5 s | Fixed earlier by K129 | `TestLargeFileMayTakeLongOnlyAfterAQuorumHasAnswered`; no run at that size |
| Floor 4 | Forced snapshots compact the log past every transfer | Fixed as [K294](k294-compaction-outpaces-a-transfer.md) | `TestFollowerCatchesUpAlthoughForcedSnapshotsOutpaceItsTransfer` |
| Floor 5 | Another upload's first chunk makes an upload of quizzes get 409 | Fixed earlier by K104: the gateway starts again | `TestConcurrentAdditionsOfQuizzesAllSucceed`, also run five times with lists of up to four chunks |
| Record 2 | After a relay's overload, video returns to only 20 viewers a second, and the waiting count swings | The first is fixed earlier by K135. The swings are part of the open K56 | `TestVideoOfACrowdReturnsWithinFiveSecondsOnFullCPUs`; the run with SIGSTOP was not repeated |
| Record 3 | A full relay suspends a student who has just left the stage | Fixed earlier by K144 | `TestSuspensionSparesAStudentWhoHasJustLeftTheStage` |
| Record 4 | A student who waits at a full relay loses the raised hand | Fixed earlier by K144 | `TestWaitingStudentAttendsAndKeepsARaisedHand` |
| Record 5 | A core's pause leaves no mark in the attendance once it is over | No bug: the mark lasts until the same process answers, which has lost no report | `TestSilentCoreMarksAnEmptyReportUntilItsProcessAnswers` |
| Record 6 | Of two devices' answers without a quorum, the log's order decides | It does, and is no bug: the earlier answer was only pending, and the student is told which one counts. Preferring it would revoke an acknowledged answer | `TestAnswerThatCountsIsTheOneThatTheLaterOfTwoDevicesIsTold`, which is new |
| Clients 1 | A rolling restart delays `attendance.finalized` | Fixed as [K302](k302-restart-postpones-the-archival.md) | `TestRollingRestartNeitherPostponesNorAdvancesTheArchival` |
| Clients 5 | An empty or repeated filter selects the wrong classes | Fixed earlier by K104 | `TestAmbiguousFilterIsRefusedAndDoesNotSelectAllClasses` |
| Clients 7 | A gateway whose clock is a day ahead skips webhooks | Fixed earlier by K108: no age skips an event | `TestRefusedEventIsNeverDroppedOrOvertaken` |
| Clients 8 | A sender that cannot reach the receiver keeps the lease | Fixed earlier by K108 | `TestGatewaysThatCannotReachTheReceiverDelayAWebhookByUnderAMinute` |
| Clients 9 | A class that is deleted at once gets no `class.started` | Fixed as [K295](k295-deletion-before-the-start-event.md) | `TestClassIsDeletedOnlyAfterItsStartIsInTheEventLog`, and real processes |
| Assumptions 5 | After a change of codec, an export shows an old picture | Fixed as [K296](k296-export-after-a-change-of-codec.md) | `TestPictureEndsAtTheNextOneInAnotherCodec` |
| Assumptions 7 | One unit cannot bind port 443, and the other has no file for the bucket's credentials | The first is fixed earlier by K215. The second is no bug: `systemctl edit` adds them, and `status` names a bucket that fails | `TestEveryUnitCanBindPort443`; nothing was run under systemd |
| Assumptions 8 | The playbook restarts machines in the inventory's order, and not floor nodes first | Not tried. By its text it does. Its header now asks for that order | Read only, because a run needs systemd |
| Assumptions 9 | Prometheus has no targets if it starts while one gateway is down | Fixed as [K304](k304-discovery-from-one-gateway.md) | A run of Prometheus |
| Academy 1 | A quick reload by the teacher is marked as a gap of a second | No bug: the recording has no sound there, and a recorder cannot tell whether students heard some, as they can at a takeover | `TestTakeoverIsAGapAndAnAbsenceIsNot` |
| Academy 3 | Files are dated by the first upload of a slide | Fixed earlier by K125 | `TestReportsDescribeTheClassAsTheListDoes` |
| Academy 4 | A replay shows no announcement | Fixed as [K303](k303-replay-lacks-the-announcement.md) | `web/test/replay.test.ts` |
| Academy 7 | A highlight that was drawn right after a page turn is missing | Not reproduced as a loss. While a turn is pending, the page says "You can write once it appears" and takes no stroke, which fits the report | Twelve highlights in Chromium, 0 to 300 ms after turns to portrait slides. The student had all nine that began after that notice, and none of the other three |
| Media | A joiner sees video before an open quiz | Fixed as [K292](k292-video-before-the-prompts.md) | `TestTeachersVideoWaitsForEveryVisiblePageOfASnapshot` |
| Media | `AcceptInvitation` consents although it fails | Fixed as [K293](k293-consent-outside-an-invitation.md) | `TestAcceptOutsidePhaseInvitedGivesNoConsent` |
| Media | A class that has dropped a core gets none that enrols later | No bug: a class has *up to* three cores, and a later one replaces any that is lost. The dropped position stays empty, so losing the last core costs the 3 s of an outage | `TestClassThatHasDroppedCoresGetsALaterOneForItsLast`, which is new |
| D1 | A cut-off gateway gives a revoked core the new key | Fixed earlier by K111 | `TestCutOffGatewayGivesARevokedCoreNoKey` |
| D2 | A recorder can create a join token | Fixed earlier by K111 | `TestOnlyAGatewaysCertificateCreatesAJoinToken` |
| D3 | An erasure keeps a voice whose grant is missing | Fixed earlier by K112 | `TestSearchFindsEachKindOfData`, `TestErasureReachesEveryStoreOrNamesTheClassAsPending` |
| D4 | A download keeps an erased student who never spoke | Fixed earlier by K112 | `web/test/download-removal.test.ts`, which was not run for this table |
| D5 | A class with 4,096 erasures stops the search | Fixed earlier by K112 | `TestErasureReachesEveryStoreOrNamesTheClassAsPending` |
| D6 | One stalled read stops all erasures | Fixed earlier by K112 | `TestRemovalIsPendingUntilTheStoreConfirmsItAndBlocksNoOtherClass` |
| D7 | A late release removes heard speech without a gap | Fixed earlier by K103 | `TestNoStoreKeepsSilencedSpeechInAnyOrderOfWrites` |
| D8 | A student's token places every future lesson | The load is fixed earlier by K130. An early join still freezes `is_recorded` and `max_video_layer`, because the student has been told them. That is no bug: a change gets 409 with the field's name, no part of it is stored, and the course's other lessons can still change. The cost is that one early visit forces the academy to end that lesson and create it again | `TestPlacedClassIsDormantUnlessItIsDueOrATeacherCanStartIt`, `TestSettingsThatAnEarlyStudentWasToldStayInEffect` |
| D9 | A replaced session with a higher number can end the class | Fixed earlier by K113 | `TestLogDecidesWhichTeacherIsNewer` |
| D10 | After a restore, no lesson can change `is_recorded` | Fixed earlier by K130 | `TestRestoreLeavesFutureLessonsChangeable` |
| J4 | Replicas can hold different audit records | K110 reports a difference. Records that every replica has lost stay lost | `TestReplicaWhoseArchivedFileDiffersIsReported` |
| J6 | A start reveals a page although the turn before it was refused | Fixed earlier by K114 | `TestStartIsRefusedOnAnotherPageThanItNames` |
| J27 | A frame of over 170 KB never arrives at 40% loss | Fixed earlier by K132 | `TestLargestFrameArrivesAtHeavyLoss` |

## Leads from the tests of later fixes

| Suspicion | Result | Shown by |
|---|---|---|
| One follower's monotonic clock brings an archival forward | Fixed as [K322](k322-clock-step-advances-the-archival.md) | `TestStepOfOneReplicasMonotonicClockDoesNotAdvanceTheArchival` |
| After a snapshot, a canceled upload deletes the tablet's page, and Redo loses its stroke | Fixed as [K323](k323-board-after-missed-events.md) | `web/test/missed-events.test.ts` |
| A `lost-ID` class's recording answers 404 | Fixed as [K324](k324-recording-of-a-lost-class.md) | `TestRecordingOfALostClassCanBePlayed` |
| After a restore, a future lesson's gap grows | Fixed as [K325](k325-gap-grows-after-a-restore.md) | `TestGapOfALessonWithoutCoresEndsAtTheRestore` |
| `POST /v1/tokens` uses the gateway's own clock | Fixed as [K326](k326-tokens-by-the-local-clock.md) | `TestIssuedTokenExpiresByTheAgreedTime` |
| A class that ends while the clocks are ahead outlasts its retention | Open as a part of [K270](k270-wrong-majority-of-clocks.md#the-retention) | `TestClassThatEndsWhileTheClocksAreAheadExpiresOnTime`, an expected failure |
| Time attended exceeds the time connected by 12 to 13 s after a relay's fault | No bug if marked: a student who is offline for under 15 s after the relay's last report gains that time, and `uncertain_seconds` covers it. The original runs were not available. The mark can be late, which is open as [K338](k338-late-uncertain-time.md) | Killed, paused and cut-off relays in virtual time, with at most 12 s gained and 13 s marked; `TestUncertainTimeBoundsTheErrorOfARelaysDeath` |
| A cut-off relay loses about 10 s of its visits | No bug: they arrive when it returns, and until then `uncertain_seconds` covers them, as after its death. A visit that began in its last second has no row, because a start is reported after 1 s | The same runs, with at most 11 s lost and 15 s marked |
| Gaps keep the wrong clock after a corrected step | Open as [K337](k337-gap-after-a-corrected-step.md) | `TestCorrectedClockStepLeavesNoGapOutsideTheLesson`, an expected failure |
| A recording has a `coverage` gap of about 40 ms at its start if the teacher joins right after an unscheduled class's creation | Untraced | Real processes, also before the latest fixes |
| A `lost-ID` class that ran at the backup has an `events` gap from its last event to its end, although nothing happened then. Its `start` reads 1970-01-01 | Untraced | Real processes, with a gap of 27 s |
| An answer counted that arrived 4.5 s after the quiz's close | Untraced. A core's stall on a busy machine may have extended the deadline | One run before K317's fix and one after it; it did not repeat |
| While one relay is paused, a gateway's `/metrics` and `capacity` take 2 s instead of under 0.1 s | Untraced. `countComingViewers` is suspected | Real processes |
| With paused gateways, a course's link is blank for 10 to 20 s before it offers the downloads | Untraced | Real processes and a browser |
| `ClassroomNoQuorum` fires falsely if Prometheus cannot scrape one healthy machine with a floor leader and another node | Untraced. `count(up == 0) >= 2` counts nodes | Reading only |
| A final manifest has a false `coverage` gap 5 s after corrupted reads from the bucket end. During them, a running class's manifest has duration 0 and no gap | Untraced | One run on real processes, with a gap of 23.6 s; it did not repeat with a longer wait |
| After an upgrade 12 s after a class's end, gateways serve different bytes for one file of the recording | Untraced | Two runs on real processes. In one, `pageCount` was 1 against 2, and the strokes were right. It did not occur with 45 s |
| A student whose link is up for 4 s and down for 12 s attends less than the time heard, without `uncertain_seconds` (K105) | Untraced. The checker may be wrong, because the time heard includes the backlog of each reconnection | One run on real processes: 16 s attended, 20 s heard, and about 18 s connected |
| A page that stalls for 1.5 s as a rewind returns to the live class plays 0.8 s of both. A stall of over 1 s at the recording's end closes the rewind early | Not fixed, see [K367](k367-rewind-stays-behind.md) | A browser with SIGSTOP |
| A late answer to one quiz may void a retained timely answer to the previous one (`LateQuiz`) | Untraced | Reading only |
| A replay loads its captions only once, and a prepared quiz whose response is lost may be added twice | Untraced | Reading only |
