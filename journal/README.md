# Journal

- `decisions/` has one file for each key decision, with its options, numbers and failures.
- `bugs/` has one file for each bug: who found it, how it showed, its cause, the fix and its test.
- `measurements/` has the large runs, and the figures of earlier releases.
- `experiments/` has the programs behind some of the numbers, and the designs that were rejected.

An entry describes the code at the time of its writing, so it can name tests that no longer exist. **Superseded** marks a decision that a later one has replaced.
The [manual](../docs/README.md) describes the present, and the [known issues](../docs/known-issues.md) list the bugs that are still open.

## Transport and the control mesh

Decisions:

- [Transport: the send path, the event loop and handshakes](decisions/transport.md)
- [Carrying datagrams to and from a browser](decisions/browser-carrier.md)
- [The size of a viewer's datagrams](decisions/datagram-size.md)
- [Control mesh](decisions/mesh.md)
- [Slow is not dead](decisions/slow-is-not-dead.md)
- [Parents are ranked by what they deliver](decisions/impaired-parents.md)
- [A full interface between nodes](decisions/full-links-between-nodes.md)
- [The search for the teacher goes through the hubs](decisions/search-through-hubs.md)
- [A carrier's outage](decisions/carrier-outage.md)
- [The control plane at 1,000 nodes](decisions/control-plane-scale.md)

Bugs:

- [Redials sustained an overload after a pause of floor control](bugs/mesh-redial-overload.md)
- [K51, in part: an address change during a handshake caused 10 s of silence](bugs/k51-handshake-address.md)
- [A browser stayed silent long after an outage](bugs/browser-dial-timeout.md)
- [K49, in part: one failed accept stopped a gateway's ICE-TCP](bugs/k49-ice-tcp-accept.md)

## Relay performance

Decisions:

- [The relay's hot path](decisions/relay-hot-path.md)
- [Relays on shared CPUs](decisions/relay-density.md)
- [A relay's cost at the evening's density](decisions/relay-evening-density.md)
- [The length of a viewer's tick](decisions/tick-length.md)
- [Fewer sends between nodes](decisions/node-link-pacing.md)
- [Wake-ups, and the collapse under overload](decisions/wake-ups.md)
- [Fixed costs](decisions/fixed-costs.md)
- [The cost of a small class](decisions/class-cost.md)
- [The cost of a join](decisions/join-cost.md)
- [Where the time goes in the peak evening](measurements/where-the-time-goes.md)
- [The class of 250,000 on many machines](measurements/huge-class.md)
- [The peak evening on many machines](measurements/peak-evening.md)
- [The time of every other interface](measurements/interface-times.md)

## Overload and placement

Decisions:

- [One overload controller](decisions/overload-controller.md)
- [A full relay must not answer congestion with more load](decisions/full-relay-feedback.md)
- [Overload control](decisions/overload.md). Its rules are **superseded** by [overload-controller.md](decisions/overload-controller.md).
- [Full relays](decisions/full-relays.md)
- [The admission of handshakes](decisions/handshake-admission.md)
- [A handshake without a DTLS connection](decisions/handshake-cost.md)
- [Events that never arrived after a failover](decisions/lost-events.md)
- [A crowd on shared CPUs](decisions/crowds-on-shared-cpus.md)
- [Full-size runs of the surge scenarios](measurements/surge-runs.md)
- [Placement](decisions/placement.md)

Bugs:

- [One student's packets stalled every class on a core](bugs/k13-work-budget.md)
- [K56: a mass reconnect sustained its own overload](bugs/k56-mass-reconnect.md). Its admission rule is **superseded** by [handshake-admission.md](decisions/handshake-admission.md).
- [An added relay was no parent for running classes](bugs/added-relay-as-parent.md)

## Repair and bandwidth

Decisions:

- [Repair against a deadline](decisions/repair.md)
- [Erasure code for video](decisions/erasure-code.md)
- [Bandwidth estimator](decisions/bandwidth-estimator.md)
- [Video on full and lossy links](decisions/video-scheduling.md)
- [Several parents on one link](decisions/link-sharing.md)
- [Spending a full, lossy link](decisions/full-lossy-links.md)
- [What limits speech on lossy stage links](decisions/stage-repair.md)
- [Students behind one link yield video to each other's audio](decisions/shared-links.md)
- [A window for each connection, and a level for each shared bottleneck](decisions/congestion-control.md)
- [A low audio layer](decisions/low-audio-layer.md)
- [The teacher's encoder follows the uplink](decisions/teacher-uplink.md)
- [Shared bottlenecks and recorded links in the scenarios](decisions/bottleneck-model.md)
- [Ordinary Wi-Fi got the delay of a lossy link](decisions/wifi-bursts.md)

Bugs:

- [K55, K57 and K59: speech and video on a full, lossy link](bugs/k55-full-links.md)
- [A teacher who drew on a narrow uplink overloaded it](bugs/audio-only-uplink.md)
- [K305: Students behind one link with a deep queue heard nothing](bugs/k305-shared-link-with-a-deep-queue.md)
- [A viewer whose downlink collapsed lost up to 0.7 s of the teacher](bugs/downlink-collapse.md)
- [Slides freeze the video on a link that just carries it](bugs/slides-and-video.md)

## Playout and handoff

Decisions:

- [A delay for each voice, and waiting for late speech](decisions/playout.md)
- [The play rate while a publisher's clock slews](decisions/play-rate-under-slewing.md)
- [Handoff and playout](decisions/handoff.md). The single playout position and the skipping on stage are **superseded** by [playout.md](decisions/playout.md).
- [Playing and publishing real media in a browser](decisions/browser-playout.md)
- [Keeping a session alive without its audio output](decisions/audio-output-failures.md)
- [Tracing a restream](decisions/restreaming.md)

Bugs:

- [The teacher's first words were dropped while a speaker's microphone was off](bugs/first-words-dropped.md)
- [A speaker's last words played after the first of the next turn](bugs/turns-out-of-order.md)
- [Nobody heard a speaker whose class clock was ahead](bugs/speaker-clock-lead.md)
- [A browser's video froze after the class clock stepped back](bugs/video-after-clock-step.md)
- [K53: the echo suppressor silenced a new speaker for half a minute](bugs/k53-echo-suppressor.md)

## Failover and finding the teacher

Decisions:

- [One source selection, on end-to-end heartbeats](decisions/source-selection.md)
- [Isolating the shards of a floor node](decisions/floor-isolation.md)
- [Flow control](decisions/floor-flow-control.md)
- [Slow leaders](decisions/floor-slow-leaders.md)
- [Hands during a move to a new relay](decisions/hands-during-a-move.md)
- [Warm standby against cold reconnect](decisions/warm-standby.md)
- [Replacing lost cores](decisions/core-replacement.md)
- [One rule for finding the teacher](decisions/teacher-search.md)
- [Failure detection and rerouting](decisions/failure-detection.md). **Superseded** by [source-selection.md](decisions/source-selection.md).

Bugs:

- [A partition during a core's replacement silenced every region](bugs/k23-partition-at-replacement.md). Its search is **superseded** by [teacher-search.md](decisions/teacher-search.md).
- [Viewers stayed with a replaced teacher throughout a partition](bugs/k29-replaced-teacher.md). Its search is **superseded** by [teacher-search.md](decisions/teacher-search.md).
- [A core's stop made every waiting student and relay search](bugs/waiting-room-search.md). Its search is **superseded** by [teacher-search.md](decisions/teacher-search.md).
- [Planned changes of the cores left the teacher without any](bugs/stranded-teacher.md)
- [Nodes gave out addresses at which nothing listened](bugs/k23-reported-addresses.md)
- [A teacher's acknowledged strokes appeared on no board during a partition](bugs/events-at-a-third-core.md)
- [K51: viewers with a live path heard no teacher](bugs/k51-silence.md)
- [K54: a viewer who lost both relays missed a speaker's whole turn](bugs/k54-search-behind-cores.md)
- [Failover on lossy links](bugs/failover-on-lossy-links.md)

## Stamping

Decisions:

- [Stamping by epochs](decisions/epochs.md)
- [Stamping: the model against the code, and leases](decisions/stamping.md). **Superseded** by [epochs.md](decisions/epochs.md).

Bugs:

- [Without a quorum, video and speakers stopped although no device crashed](bugs/k52-seals.md)
- [No seal during an election](bugs/seal-during-election.md)
- [Speakers stop after a crash without a quorum, and go on briefly after a release](bugs/k62-k63-limits-of-stamping.md)
- [Restarted cores adopted any state from the teacher's client](bugs/k22-forged-state.md)
- [A tab with another class kept the stamping state from being saved](bugs/epoch-store-of-another-tab.md)

## Requests and sessions

Decisions:

- [Ordering requests, and refusing them truthfully](decisions/floor-request-order.md)
- [Requests that wait: listings, the outbox and quiz receipts](decisions/waiting-requests.md)

Bugs:

- [A delayed copy of an HTTP write reverted a later one](bugs/k01-delayed-writes.md)
- [Requests were never answered](bugs/k45-unanswered-requests.md)
- [Teachers' incarnations collided, and a new tab was told that it was replaced](bugs/k41-session-numbers.md)
- [A teacher's sessions as a moderator evicted the teaching one](bugs/sessions-of-two-roles.md)
- [A replaced teacher's request erased the next session's strokes](bugs/replaced-teacher-requests.md)
- [A replaced teacher's client changed slides and ended the class](bugs/replaced-client-writes.md)
- [Without a quorum, a second teacher took over unasked](bugs/takeover-without-a-quorum.md). The exemption of a returning link is **superseded**: every teacher confirms.
- [A teacher went live with closed devices, or replaced another unasked](bugs/join-during-the-earlier-class-check.md). The exemption of a returning link is **superseded**: every teacher confirms.

## Hands and the stage

Decisions:

- [The hand-raise storm](decisions/hand-raise-storm.md)

Bugs:

- [An accepted hand was not raised](bugs/k09-older-session-hand.md)
- [A hand was refused after a long partition](bugs/hand-backlog.md)
- [A returned student's hand expired just after its read](bugs/hand-expires-after-its-read.md)
- [A hand that was lowered and raised offline kept its position](bugs/offline-hand-order.md)
- [An earlier device lowered an acknowledged hand](bugs/hand-from-an-earlier-device.md)
- [A tab that had been frozen showed a lowered hand as raised](bugs/hand-after-a-frozen-tab.md)
- [A refused promotion took effect, and another was not refused](bugs/k25-refused-promotions.md)
- [Connected speakers were released as disconnected](bugs/k26-connected-speakers-released.md)
- [With the teacher away and a core down, the stage froze](bugs/k44-stage-without-teacher.md)
- [A delayed invitation left a speaker on stage without a teacher](bugs/invitation-of-an-absent-teacher.md)
- [A replaced session's delayed Leave freed its successor's slot](bugs/leave-of-a-replaced-student.md)

## Mutes, removals and bans

Decisions:

- [Mutes and audience counts](decisions/mutes-and-audience.md)
- [Bans, newest sessions and renewal](decisions/admission.md)

Bugs:

- [A mute was reported as applied, and was lost](bugs/k08-pending-mutes.md)
- [K8: the page showed a mute as applied that no core had](bugs/k8-mute-in-the-page.md)
- [A Go client reported an old mute after its rejoin](bugs/mutes-after-rejoin.md)
- [A browser played a muted speaker for another second](bugs/muted-speech-in-the-output-queue.md)
- [The teacher's count of students doubled while cores recovered](bugs/audience-during-recovery.md)
- [Bans and removals applied late in a class without people or media](bugs/k21-exclusions-in-empty-classes.md)
- [A removal without cores outlasted its minute](bugs/removal-without-cores.md). **Superseded** by [k21-exclusions-in-empty-classes.md](bugs/k21-exclusions-in-empty-classes.md).
- [A cut-off relay dismissed an unbanned student](bugs/k33-stale-ban.md)
- [Listing the bans hung, and stalled other classes](bugs/k15-long-banned-id.md)
- [Parallel bans flooded the log](bugs/parallel-bans.md)

## Raft, transfers and storage

Decisions:

- [Raft without I/O, with replayable elections](decisions/floor-replication.md)
- [A class's state at 250,000 students](decisions/class-state-at-scale.md)
- [Keeping bulk data on disk](decisions/bulk-data.md)

Bugs:

- [`init` laid out three replicas where five were safe](bugs/replica-count.md)
- [K50: slow writes of floor control](bugs/k50-slow-floor-writes.md)
- [A transfer over a slow link never finished, and no group kept a leader](bugs/transfer-delays-heartbeats.md)
- [A catch-up over a slow link sent the log several times](bugs/repeated-probes.md)
- [A replica never caught up on a large board over a lossy link](bugs/lossy-transfer.md)
- [A replica with a full disk never took the deletions](bugs/deletions-before-files.md)
- [Full disks despite the reserve](bugs/k24-full-disks.md)
- [A floor node with I/O errors kept leading](bugs/k46-io-errors.md)
- [Replicas archived different bytes for one board](bugs/archived-board-header.md)

## Recovery and backups

Decisions:

- [Restarting a replica on any disk](decisions/floor-recovery.md)
- [A rollback needs every replica](decisions/rollback-needs-every-replica.md)
- [A restore never chooses between backups](decisions/restore-file-order.md)
- [One class ID has one history, and erasures and deletions are tombstones](decisions/one-history.md)
- [Quality records for each student and minute](decisions/quality-records.md)

Bugs:

- [Replicas that were catching up lost writes, or never finished](bugs/replica-admission.md)
- [A replaced floor node and its successor both served](bugs/two-replicas-with-one-id.md)
- [K2: after a rollback, acknowledged events reached nobody](bugs/k02-log-epochs.md). Its clock rule is **superseded** by [rollback-needs-every-replica.md](decisions/rollback-needs-every-replica.md).
- [K2: outdated log epochs kept people out of their class](bugs/k02-outdated-log-epochs.md)
- [`force-recovery` discarded the log of a replica that paused for a second](bugs/override-omits-paused-replica.md). **Superseded** by [rollback-needs-every-replica.md](decisions/rollback-needs-every-replica.md).
- [K3: a restore reused class IDs](bugs/k03-class-ids.md)
- [K4: a backup that verified restored classes that answered nothing](bugs/k04-backups.md). The choice of the most recent backup is **superseded** by [restore-file-order.md](decisions/restore-file-order.md).
- [A restore took the backup of an abandoned upgrade](bugs/abandoned-backups.md). **Superseded** by [restore-file-order.md](decisions/restore-file-order.md).
- [`--allow-stale` refused the last copy of the data](bugs/last-copy-backup.md)

## Upgrades, retention and deletion

Bugs:

- [K5: the upgrade from disk format 2](bugs/k05-upgrade.md)
- [The upgrade from disk format 2 erased quizzes and scores](bugs/upgrade-replay-rules.md)
- [A store of a newer Pebble format was set aside](bugs/newer-pebble-format.md)
- [A floor node with an older program dropped quiz answers](bugs/floor-protocol-version.md)
- [K6: `retention_days` deleted classes early](bugs/k06-retention.md)
- [A deleted class's students stayed in later backups](bugs/remnants-after-a-deletion.md)
- [A deleted board kept its disk space](bugs/deleted-board-keeps-space.md)

## A class's lifecycle

Decisions:

- [A class's lifecycle, and what a page may claim](decisions/class-lifecycle.md)
- [A future class costs nothing](decisions/future-classes.md)
- [Nothing is public before the start](decisions/first-page.md)

Bugs:

- [A scheduled class went live after an interrupted creation](bugs/k17-interrupted-creation.md)
- [One gateway's wrong clock misdated a class](bugs/misdated-creation.md)
- [One scheduled start emptied the lists](bugs/k34-distant-schedule.md)
- [Students got a slide a day before the scheduled start](bugs/slide-before-the-schedule.md)
- [A start without a quorum was silent, or overtook a page turn](bugs/start-without-a-quorum.md)
- [A class that was started without a quorum stayed `waiting`](bugs/start-lost-with-a-reload.md)
- [Start class overtook a page turn after a reload](bugs/start-overtakes-queued-turn.md)
- [Start class revealed a page that the teacher had left](bugs/start-reveals-another-page.md)
- [Start class overtook the removal of a slide](bugs/start-overtakes-removal.md)
- [An abandoned class stayed live](bugs/k30-abandoned-classes.md)
- [A teacher who was offline at the end never learned of it](bugs/k43-missed-end.md)
- [K43: the teacher's page hung if the class ended while it reconnected](bugs/k43-end-in-the-page.md)
- [A class that ended while all its cores were down never ended for its people](bugs/end-without-cores.md)
- [End class overtook a pending action](bugs/end-overtakes-actions.md)
- [End class overtook a pending removal of a slide](bugs/end-overtakes-slide-removal.md)
- [End class dropped the slides for which it waited](bugs/end-class-after-failed-upload.md)
- [An ended class was served, and its successor refused](bugs/k31-ended-class-served.md)
- [An ended class's client removed a slide of the next class](bugs/k10-ended-client-slide.md)
- [K37: with a reused name, a link led to the wrong class](bugs/k37-reused-class-name.md). The history of links is **superseded** by its last section.
- [Similar names did not conflict, and an acceptance had the wrong error](bugs/k42-similar-names-and-accept.md)

## The board

Decisions:

- [The late joiner's snapshot](decisions/late-joiner.md)
- [A client that is behind](decisions/catch-up.md)
- [Strokes travel as deltas](decisions/stroke-deltas.md)
- [Undo and the pen before floor control has answered](decisions/undo-in-an-outage.md)
- [Which board pages were shown](decisions/shown-pages.md)
- [Students' notes come from the gateways](decisions/student-notes.md)
- [A mathematics board](decisions/mathematics-board.md)

Bugs:

- [K7: a reload in an outage damaged the board](bugs/k7-board-after-reload.md)
- [The teacher's tools acted on a board that was not current](bugs/board-tools-on-a-stale-board.md)
- [A device that returned in an outage lost its new writing](bugs/returned-device-loses-writing.md)
- [One delayed answer could discard a backlog of strokes](bugs/board-queue-exceeds-the-window.md)
- [After a browser's crash, one Undo removed several strokes](bugs/undo-after-a-browser-crash.md)
- [The undo of an eraser's sweep silenced the teacher](bugs/undo-of-sweep-blocks-audio.md)
- [Joiners never finished a large page, and a client never caught up](bugs/k48-large-pages.md)
- [Delete page showed a page that the teacher had only prepared](bugs/prepared-page-shown.md)

## Slides

Decisions:

- [Storing and delivering slides](decisions/slides.md)
- [Withholding prefetched slides](decisions/slide-keys.md)

Bugs:

- [K16: an upload showed its first page to the class](bugs/k16-upload-shows-slide.md)
- [A new session took an uploaded page for a free one](bugs/page-count-before-takeover.md)
- [A replaced device's upload overwrote the new device's slides](bugs/replaced-device-overwrites-slides.md)
- [Delete page showed a solution after a reload](bugs/delete-page-shows-upload.md)
- [A slide could be uploaded to a deleted page](bugs/deleted-reserved-page.md)
- [New page showed a hidden slide after an unanswered upload](bugs/new-page-after-an-unanswered-upload.md)
- [K12: one JPEG made a board impossible to export](bugs/k12-rgb-jpeg.md)
- [K14, in part: one image or export exhausted or blocked a gateway](bugs/k14-images.md)
- [Two small PNG files blocked every class's uploads](bugs/exif-pointer-arrays.md)
- [K42, in part: slides were rotated or gray](bugs/k42-slide-images.md)
- [K42: a PDF that is damaged in part went unnoticed](bugs/k42-damaged-pdf.md)
- [A PDF's slides lacked annotations, and figures after a gateway's death](bugs/pdf-missing-content.md)
- [Slides were small or had other colors, without a warning](bugs/slide-conversion.md)

## Quizzes and questions

Decisions:

- [The log's order decides a quiz, and log time ends quizzes and removals](decisions/log-order-decides.md). It closes K146, K269, K289, K349, K368, K371 and K385, and **supersedes** the timing rules in the other entries about quizzes and removals.
- [Closing a quiz fairly, and keeping its answer secret](decisions/quizzes.md)
- [Exam quizzes](decisions/exam-quizzes.md)
- [Quizzes and attendance claim only what is known](decisions/quiz-and-attendance-uncertainty.md)
- [Moderating thousands of questions](decisions/question-moderation.md)

Bugs:

- [A quiz could be answered after its close](bugs/k20-late-quiz-answers.md). Refusing an unverified answer as late is **superseded** by [quiz-and-attendance-uncertainty.md](decisions/quiz-and-attendance-uncertainty.md).
- [A clock step shortened a quiz, and its histogram lacked answers](bugs/k27-quiz-clock-steps.md). Its distinction between a pause and a clock step is **superseded** by [quiz-and-attendance-uncertainty.md](decisions/quiz-and-attendance-uncertainty.md).
- [A quiz was revealed while its answers waited in a partition](bugs/reveal-waits-for-answers.md)
- [A quiz answer was proposed until the class ended](bugs/abandoned-quiz-answer.md)
- [A joiner got an open quiz only after the shown page](bugs/quiz-behind-the-shown-page.md)
- [A second student on a device was told of a late answer](bugs/quiz-result-of-another-student.md)
- [An unanswered Open quiz was not shown as pending](bugs/unanswered-quiz-opening.md)
- [A scored answer was shown as late](bugs/answer-recorded-after-a-reload.md)
- [A question that had waited was refused as too frequent](bugs/k42-waiting-questions.md)
- [A question was refused as too frequent after the student's outage](bugs/offline-questions.md)

## Attendance

Decisions:

- [Attendance without a record per viewer and second](decisions/attendance.md)

Bugs:

- [Lost attendance was reported as complete](bugs/k11-unflagged-attendance.md). Its rules for gaps are **superseded** by [attendance-coverage.md](bugs/attendance-coverage.md) and [quiz-and-attendance-uncertainty.md](decisions/quiz-and-attendance-uncertainty.md).
- [A lesson that floor control did not see was reported as complete](bugs/attendance-gaps-behind-a-partition.md). Its rule for gaps is **superseded** by [attendance-coverage.md](bugs/attendance-coverage.md).
- [Attendance was marked by its faults, not by its losses](bugs/attendance-coverage.md). Leaving a dead core unmarked is **superseded** by [quiz-and-attendance-uncertainty.md](decisions/quiz-and-attendance-uncertainty.md).
- [The time attended was too short or too long](bugs/k32-time-attended.md)
- [A visit without a reported end lasted, or was a gap, until the class ended](bugs/visits-that-never-end.md)
- [A drained node lost its last visits](bugs/visits-at-a-drain.md)

## Recording

Decisions:

- [The format of a recording](decisions/recording-format.md)
- [Two recorders that merge by union](decisions/recording-replication.md)
- [Replay, rewind and export](decisions/recording-replay.md)

## Pages, phones and capture

Decisions:

- [A phone's time to the first audio](decisions/phone-join.md)
- [A phone's bytes](decisions/phone-bytes.md)
- [Getting a browser's video to the core](decisions/browser-video-upload.md)
- [Screen share, and a still screen](decisions/screen-share.md)
- [Repeated taps, moving controls and reloads](decisions/repeated-taps.md)

Bugs:

- [K38: pages dropped actions silently, or claimed what did not happen](bugs/k38-pages-say-what-happened.md)
- [The page rounded a numeric user ID](bugs/numeric-user-id-in-the-page.md)
- [People ignored a search's text after 20 characters](bugs/people-search-truncated.md)
- [A search refused a student's whole ID](bugs/search-for-a-long-id.md)

## Tokens, tickets and keys

Decisions:

- [Tickets and the gateway's class list](decisions/tickets.md). For teachers and moderators, unsigned tickets are **superseded** by [membership.md](decisions/membership.md).
- [Keys of other signers](decisions/token-keys.md)

Bugs:

- [K19: a claim `Role` overrode `role`](bugs/k19-claim-case.md)
- [K40: tokens of a valid published key got 401](bugs/k40-published-keys.md)
- [A gateway without the sign-in's keys was healthy](bugs/health-without-keys.md)
- [K18, in part: a retired or withdrawn key kept admitting people](bugs/k18-retired-keys.md)
- [A revoked relay kept getting the class](bugs/k18-revoked-node.md)
- [A revoked gateway kept its control connections](bugs/revoked-node-id.md)
- [A replaced floor node's machine kept its access](bugs/replaced-floor-key.md)
- [A rotation of the ticket key blocked uploads and End class](bugs/session-token-after-rotation.md)
- [Students do not rejoin after a key rotation and a rollback](bugs/rejoin-after-a-rotation.md)

## The HTTP API and its clients

Decisions:

- [Gateways and ordinary input](decisions/gateway-guards.md)
- [The gateway's packages](decisions/gateway-packages.md)

Bugs:

- [K35: `student remove CLASS ..` ended the class](bugs/k35-dot-segments.md)
- [The student with the ID `/` could not be banned](bugs/slash-user-id.md)
- [A malformed `?id=` ended the newest class](bugs/malformed-class-id.md)
- [The list of ended classes started again at an unknown ID](bugs/unknown-page-start.md)
- [A spreadsheet converted names to booleans and dates](bugs/k42-spreadsheet-names.md)
- [K47: uploads and downloads hung over HTTPS, and a slow upload failed](bugs/k47-http-limits.md)
- [The page gave up on a download after five minutes](bugs/slow-download.md)
- [Two slow downloads of the board blocked the class's attendance](bugs/pdf-blocks-attendance.md)
- [An HTTPS gateway logged clients' addresses](bugs/logged-addresses.md)
- [The Go client's writes ignored its fallback gateways](bugs/k49-fallback-gateways.md)
- [End class never tried the page's own gateway after a hedged join](bugs/own-gateway-as-fallback.md)
- [An upload waited for a frozen gateway for good](bugs/upload-at-frozen-gateway.md)
- [The Go client kept using a dead HTTP/2 connection](bugs/join-dead-connection.md)
- [The Go client could not end a class after its token expired](bugs/go-client-session-token.md)
- [The Go client's `Done` stayed open after the class](bugs/go-client-done-after-the-end.md)

## WHIP and WHEP

Decisions:

- [WHIP, WHEP and ICE-TCP](decisions/standard-endpoints.md)
- [TURN over TLS on the gateways' port 443](decisions/turn.md)

Bugs:

- [K39: valid H.264 from WHIP gave no picture](bugs/k39-h264.md)
- [K58: WHIP ignored repairs and lost speech, and a NAT rebinding ended sessions](bugs/k58-whip-repairs-and-clock.md)
- [With WHIP simulcast, viewers showed pictures twice](bugs/whip-simulcast-times.md)
- [A WHIP stream that reached no core was reported as playing](bugs/encoder-without-a-core.md)
- [A session token read the encoder of a later class](bugs/encoder-of-another-class.md)
- [K28: WHEP sent video before earlier strokes, and repeated pictures](bugs/k28-whep-video-order.md)
- [WHEP admitted banned students, and ignored their other sessions](bugs/whep-admission.md)
- [Each erasure sent every WHEP viewer the whole page](bugs/whep-erasure-backlog.md)
- [The WHEP page hung or lost its class, and pages ignored other gateways](bugs/whep-page.md)
- [A WHEP page stayed with a gateway that had lost the class](bugs/whep-page-at-a-cut-off-gateway.md)
- [A WHEP page waited 20 s for a stalled slide](bugs/whep-slide-stall-timer.md)
- [WHIP and WHEP failed behind a NAT without hairpinning](bugs/whep-behind-a-nat.md)
- [WHIP and WHEP could mistake a class for another with its name](bugs/webrtc-recreated-class.md)
- [K14, in part: one WHEP student exhausted a gateway's memory](bugs/k14-webrtc-sessions.md)
- [One student's SDP offers silenced another class's WHIP teacher](bugs/costly-offers.md)

## Deployment and status

Decisions:

- [Deployment, status and the soak](decisions/deployment.md)
- [Membership in the directory](decisions/membership.md)
- [What a relay's credentials allow](decisions/relay-authority.md)
- [Courses, webhooks and erasure](decisions/timetable.md)

Bugs:

- [Status, selftest, alerts and reloads reported success](bugs/k36-false-success.md)
- [`status` passed while no browser could join](bugs/status-credentials.md)
- [`status` succeeded although no node had a change](bugs/status-against-the-cluster-directory.md)
- [`status` succeeded with every relay drained](bugs/all-relays-drained.md)
- [The diagnosis blamed the microphone before a class's start](bugs/diagnosis-before-the-start.md)
- [Export kept a deleted key, and other faults of the commands](bugs/operator-commands.md)
- [A reused node ID silenced a class](bugs/reused-node-id.md)
- [A replaced floor node kept the old machine's debug IP](bugs/replaced-debug-ip.md)
- [A power failure after an installation left empty files](bugs/installer-power-failure.md)

## Simulation and checks

Decisions:

- [Simulator](decisions/simulator.md)
- [Link model](decisions/link-model.md)
- [One scenario file for the simulator and for real processes](decisions/fault-injection.md)
- [How viewers are judged in bounded memory](decisions/checker-design.md)
- [Due times, recovering frames and verdicts on suites](decisions/stage-checks.md)
- [The swarm, and the oracle of T19](decisions/swarm.md)
- [An independent check of the promises](decisions/promise-check.md)
- [The last checks](measurements/last-checks.md)
- [Independent checks of answers, floor control, links, overload and reach](measurements/independent-checks.md)

Bugs:

- [K60, in part: most scenarios did not enforce safety](bugs/k60-safety-rows.md)
- [K60, in part: the checker excused more than the targets do](bugs/k60-exemptions.md)
- [K60, in part: a socket test counted other processes' datagrams](bugs/k60-stray-datagrams.md)
- [The checker failed correct snapshots if events preceded the first join](bugs/events-before-the-first-join.md)
- [`lost_events` failed for lossy phones whose pages were still loading](bugs/hidden-page-timeout.md)

## Benchmarks

Decisions:

- [The load generator](decisions/load-generator.md)
- [Allocation in the client and the load generator](decisions/generator-allocation.md)
- [The load generator's CPU time](decisions/generator-cost.md)
- [Lag that feeds itself](decisions/generator-lag.md)
- [Light viewers](decisions/light-viewers.md)
- [Runs on many machines](decisions/runs-on-many-machines.md)
- [Which calls of the client do work](decisions/client-schedule.md)
- [A repeatable headline search](decisions/headline-search.md)
- [The baseline](measurements/baseline.md)
- [Comparing with MediaMTX and Janus](decisions/peer-benchmark.md)
- [Running one scenario on many machines](decisions/scale-out.md)
- [The evening, real placement and a long lesson](measurements/evening.md)
- [Figures of 278ff43](measurements/figures-278ff43.md)
- [Figures between 278ff43 and 5bdbaf3](measurements/figures-5bdbaf3.md)

## The repository

Decisions:

- [Limits in real time leave the ordinary tests](decisions/tests-in-real-time.md)
- [The tree's boundaries, and the manual](decisions/layout.md)
- [The code against what it relies on](decisions/assumptions.md)
- [Real media for the demo teacher](decisions/demo-media.md)

## Bugs of 4a4d6b9f and later

- [K101: Recordings lost every stroke of over 180 points](bugs/k101-long-strokes.md)
- [K102: A read destroyed the only copy, and one unreadable file stopped every write](bugs/k102-destructive-reads.md)
- [K103: Recordings lost what a recorder had received, or could have read](bugs/k103-recorder-keeps-what-it-received.md)
- [K104: an HTTP write took effect twice, late or not at all](bugs/k104-writes-decided-once.md)
- [K105: erasing one student discarded other students' attendance](bugs/k105-erasure-discards-attendance.md)
- [K105: A flapping link or a relay's death took time attended without a mark](bugs/k105-time-attended.md)
- [K106: A timely quiz answer was refused, or neither scored nor marked](bugs/k106-timely-answers.md)
- [K107: Replays were served empty, and called ready too early](bugs/k107-partial-replays.md)
- [K108: webhooks stopped for 16 minutes, or were dropped after a day](bugs/k108-webhooks-at-least-once.md)
- [K109: a tablet's new page collided with the laptop's upload](bugs/k109-new-pages-of-two-devices.md)
- [K110: replicas could hold different archived files unnoticed](bugs/k110-archived-files-differ.md)
- [K110: A mute from a time without a quorum could be lost](bugs/k110-mutes-on-disk.md)
- [K111: revocations did not reach every node, and keys could move backward](bugs/k111-revocations-and-keys.md)
- [K112: an erasure or a deletion succeeded, but the data stayed or returned](bugs/k112-erasure-misses-stores.md)
- [K113: a replaced teacher's devices kept their authority, and moderators bypassed each other's batches](bugs/k113-replaced-teachers-and-batches.md)
- [K113: users' tokens exceeded their scope](bugs/k113-token-scope.md)
- [K114: students got parts of pages that they had not been shown](bugs/k114-unshown-pages.md)
- [K115: a stolen relay could harm more than its own viewers](bugs/k115-stolen-relay.md)
- [K116: four defaults were open](bugs/k116-closed-defaults.md)
- [K117: Quiz imports changed questions and options](bugs/k117-quiz-imports.md)
- [K118: a course's link left students in another lesson than the teacher's](bugs/k118-current-lesson.md)
- [K119: offline, a link played the wrong lesson, and a course's link played none](bugs/k119-offline-downloads.md)
- [K120: inserted and deleted pages confused questions, uploads, notes, chapters and the prefetch](bugs/k120-pages-by-index.md)
- [K121: After a stall of disks, a removal ended early and a promotion was not refused](bugs/k121-late-epochs.md)
- [K122: an erased student's replay failed other students' reports](bugs/k122-erased-student-fails-views.md)
- [K122: After a restore, a recording repeated the lesson without sound](bugs/k122-restored-lesson.md)
- [K123: Exports lost or changed captions, drifted, turned slides gray, or failed](bugs/k123-exports.md)
- [K124: status passed for changes that nodes did not use](bugs/k124-status-reports-what-runs.md)
- [K125: A quiz's revealed counts lacked accepted answers](bugs/k125-earlier-recounts.md)
- [K125: A silent core marks a complete attendance report (narrowed)](bugs/k125-silent-cores.md)
- [K125: a stale final ranking, and reports without their class's fields](bugs/k125-stale-ranking-and-report-fields.md)
- [K126: Embedded commands succeeded without effect, and a malformed request ended the session](bugs/k126-embedded-commands.md)
- [K127: The pages lost writing and drafts, and drew slides wrongly](bugs/k127-pages-lose-state.md)
- [K128: One bad frame silenced the teacher or corrupted the picture, and two false signals about the teacher](bugs/k128-refused-frames.md)
- [K129: The end of an evening exhausted a gateway](bugs/k129-gateway-reads.md)
- [K130: a term's timetable with slides overloaded the cluster](bugs/k130-future-lessons.md)
- [K131: Students never found a relay that was added after their last renewal](bugs/k131-added-relays.md)
- [K132: Students had no video although link and relay could carry it](bugs/k132-video-stays-off.md)
- [K133: A moderator could not act in a partition, although two cores had a quorum](bugs/k133-staff-requests.md)
- [K134: Writes stopped although a majority ran, and a swarm seed never ended](bugs/k134-floor-stops.md)
- [K134: Replays and rewinds pause without a quorum (open)](bugs/k134-replays-without-a-quorum.md)
- [K135: a late relay collapsed, and took other classes' audio](bugs/k135-overload-isolation.md)
- [K136: Without a quorum, a core's stop or crash silenced the speakers](bugs/k136-speakers-without-a-quorum.md)
- [K137: WHIP and WHEP stop with their gateway or event stream, and lose speech after a stall (open)](bugs/k137-whip-and-whep.md)
- [K138: an enrolled node could not leave while one gateway hung](bugs/k138-departure-behind-a-stalled-gateway.md)
- [K138: two relays kept an ended class for ever](bugs/k138-relays-keep-ended-classes.md)
- [K139: Speech yielded to overdue video and to a longer tick](bugs/k139-audio-before-video.md)
- [K140: The Go client did not migrate to a new address](bugs/k140-go-client-address.md)
- [K140: Handoffs on narrow, bad links had more gaps than at 0daae61](bugs/k140-handoffs-on-narrow-links.md)
- [K141: Late hands, slow recovery and frozen video on lossy links](bugs/k141-lossy-links.md)
- [K142: the large scenarios on one machine](bugs/k142-runs-on-one-machine.md)
- [K143: CI failed now and then, and skipped tests without their programs](bugs/k143-flaky-tests.md)
- [K143: the browser lesson failed on a slow machine](bugs/k143-lesson-test.md)
- [K144: checks were eased after they had failed](bugs/k144-eased-checks.md)
- [K144: a student who waited at a full relay got nothing](bugs/k144-waiting-students.md)
- [K309: The teacher and `status` omitted the students who wait](bugs/k309-waiting-students-are-not-counted.md)
- [K310: A waiting student's requests had no answer at a relay without a quorum](bugs/k310-waiting-requests-have-no-answer.md)
- [K311: Waiting students on lossy links got events up to 12 s late](bugs/k311-waiting-events-are-late.md)
- [K313: Students stayed at a cut-off relay while the others were full](bugs/k313-cut-off-relay-keeps-students.md)
- [K333: Students left a slow relay for a full relay's list](bugs/k333-slow-relay-is-left-for-a-list.md)
- [K334: Students stayed in a full relay's list after their former relay had recovered](bugs/k334-waiting-outlasts-a-cut.md)
- [K145: Bugs had become guarantees](bugs/k145-misses-listed-as-guarantees.md)
- [K146: the documents contradicted each other](bugs/k146-contradictions.md)
- [K201: After a power loss, the class time ran twice](bugs/k201-class-time-runs-twice.md)
- [K202 and K204: A recording was final without its end, and marked no gap](bugs/k202-final-recordings.md)
- [K203: new classes were placed on a shard without a quorum](bugs/k203-shard-without-quorum.md)
- [K205: a gateway with a fast clock dismissed a class](bugs/k205-fast-gateway-dismisses.md)
- [K206: a relay with a slow clock renewed tickets with expired ones](bugs/k206-slow-relay-expires-tickets.md)
- [K207: a reopened tablet sent an old Clear page, and a reload discarded pending writing](bugs/k207-superseded-board-queue.md)
- [K208: a tablet could not remove a slide, and showed no error](bugs/k208-tablet-removes-no-slide.md)
- [K209, K216 and K217: An old screen after a rewind, reversed options, and rewinds beyond a class's video limit](bugs/k209-rewind-and-player.md)
- [K210: a restore marked every later lesson as unverified, and misdated its files](bugs/k210-restore-marks-later-lessons.md)
- [K211: backups named an erased student long after the class's deletion](bugs/k211-directory-log-names-erased-students.md)
- [K212: a gateway with a slow clock renewed a certificate with an expired one](bugs/k212-expired-renewal.md)
- [K213: Backups of different ages gave a whole recording a gap of 30 days](bugs/k213-restore-after-the-end.md)
- [K214: after a restore, a course omitted lessons with intact recordings](bugs/k214-course-omits-restored-lesson.md)
- [K215: an enrolled relay could not bind port 443](bugs/k215-enrolled-port-443.md)
- [K218: a withdrawn key stayed valid while the JWK Set had no other signing key](bugs/k218-withdrawn-key.md)
- [K219: a downloaded screen waited for a gateway that did not answer](bugs/k219-downloaded-screen-waits.md)
- [K221: an old cluster file revoked the nodes that were added since](bugs/k221-old-file-revokes-added-nodes.md)
- [K222: without a quorum, a due class refused its teacher and was not recorded](bugs/k222-dormant-class-without-a-quorum.md)
- [K223: an added gateway never became ready](bugs/k223-added-gateway-never-ready.md)
- [K224: an outage long before a lesson marks its attendance](bugs/k224-outage-before-a-future-lesson.md)
- [K225: A clock step while no core ran shortened a quiz](bugs/k225-step-while-no-core-runs.md)
- [K226: A floor node that was down during two erasures kept the names in its files](bugs/k226-purge-after-a-transfer.md)
- [K227: One early join to a future lesson made every erasure fail](bugs/k227-future-lesson-fails-erasures.md)
- [K228: A recording is final while returned recorders catch up](bugs/k228-final-before-catch-up.md)
- [K230: A gateway with a full disk answered every request for a PDF with 500](bugs/k230-pdf-on-a-full-disk.md)
- [K231: A student read a quiz's result after the end, answered, and was scored](bugs/k231-answer-after-the-result.md)
- [K232: A link to an ended lesson stayed at "Join class"](bugs/k232-stale-class-state.md)
- [K233: A viewer who is cut off with the epoch's core keeps hearing a released speaker](bugs/k233-released-speaker-behind-a-partition.md)
- [K234: A survivor of three floor nodes does not resume after two more kinds of restart](bugs/k234-unconfirmed-incarnations.md)
- [K235: A second crash of the epoch's core within 3 s silences the speakers](bugs/k235-second-core-crash.md)
- [K236: Writing from an outage was refused after a reload](bugs/k236-writing-after-an-interrupted-start.md)
- [K237: An encoder locked out the teacher's tablet](bugs/k237-encoder-replaces-the-tablet.md)
- [K238, K239 and K240: Overlapping lessons of a course, and its moderators](bugs/k238-overlapping-lessons.md)
- [K241: systemd deleted a crashed core's stamps](bugs/k241-dynamic-user.md)
- [K243 and K244: The page hid or changed a quiz's options](bugs/k243-quiz-options-in-the-page.md)
- [K245 and K246: A recorder gave up on a core that still had the teacher's audio](bugs/k245-backlogs-of-silent-cores.md)
- [K247: A step of floor control's clock ended a removal early](bugs/k247-removal-and-floor-clock-step.md)
- [K248: A promotion took effect late after the leader's disk had stalled](bugs/k248-promotion-behind-a-stalled-leader.md)
- [K336: A moderator's invitation was not refused while the cores noticed a stall](bugs/k336-promotion-at-two-cores.md)
- [K337: A corrected clock step leaves a gap in the attendance report](bugs/k337-gap-after-a-corrected-step.md)
- [K338: `uncertain_seconds` is late for a relay that dies just before the end](bugs/k338-late-uncertain-time.md)
- [K249: A written page dropped out of the notes when its slide changed](bugs/k249-notes-lose-a-written-page.md)
- [K250 and K256: A recorder knew a lost class, and did not know a future one](bugs/k250-classes-that-a-recorder-knows.md)
- [K251: After a restore, a canceled lesson was scheduled, and later ended by itself](bugs/k251-end-that-only-the-shard-has.md)
- [K257: An older cluster file made nodes refuse those that were added since](bugs/k257-older-file-excludes-added-nodes.md)
- [K258: `status` took a replaced ticket key for the current one](bugs/k258-keys-with-one-id.md)
- [K259: A restarted floor node did not catch up while its group stayed busy](bugs/k259-follower-of-a-busy-group.md)
- [K261: Session numbers decreased after a restart of all gateways](bugs/k261-session-clock-after-a-reboot.md)
- [K262: A replica never caught up with a very large class](bugs/k262-parts-over-the-message-limit.md)
- [K263: After a restore, an ended class's recording never became final](bugs/k263-recording-never-final-after-a-restore.md)
- [K264 and K268: A restore undid a change of a recording's settings that was to be repeated](bugs/k264-removals-not-repeated.md)
- [K265: A restored record named captions that were gone](bugs/k265-restored-record-names-removed-captions.md)
- [K266: Empty directories counted as a copy of a recording](bugs/k266-empty-directories-count-as-a-copy.md)
- [K267: `init --floor-nodes` gave one region a majority of every group](bugs/k267-one-region-with-every-majority.md)
- [K269: A step of all clocks in a power loss shortened a quiz and a removal](bugs/k269-clock-step-in-a-power-loss.md)
- [K270: wrong clocks on most floor nodes deleted classes and ended sessions](bugs/k270-wrong-majority-of-clocks.md)
- [K271: A removal lasts seconds if the cores restart during a partition](bugs/k271-removal-after-a-restart-in-a-partition.md)
- [K272: After a replacement of the ticket key, a student was missing from a complete attendance report](bugs/k272-refused-reports.md)
- [K273 and K276: Erasure from a future lesson after a restore, or without a recorder](bugs/k273-erasure-from-a-future-lesson.md)
- [K275: A returning core cleared a real attendance gap](bugs/k275-cleared-real-gap.md)
- [K277: After a quick reload, a quiz's card lacked the student's answer](bugs/k277-quiz-after-a-quick-reload.md)
- [K292: A joiner saw the teacher's video before an open quiz](bugs/k292-video-before-the-prompts.md)
- [K293: An acceptance that failed put the student on stage](bugs/k293-consent-outside-an-invitation.md)
- [K294: A follower did not catch up while deletions forced snapshots](bugs/k294-compaction-outpaces-a-transfer.md)
- [K295: A class that was deleted right after its end had no `class.started`](bugs/k295-deletion-before-the-start-event.md)
- [K296: After a change of codec, an export showed an old picture for 4 s](bugs/k296-export-after-a-change-of-codec.md)
- [K302: A rolling restart postponed `attendance.finalized`](bugs/k302-restart-postpones-the-archival.md)
- [K303: A replay showed no announcement](bugs/k303-replay-lacks-the-announcement.md)
- [K304: The Prometheus example paged for a lost quorum while one gateway was down](bugs/k304-discovery-from-one-gateway.md)
- [Suspected bugs of 4a4d6b9f, each with its result](bugs/suspected-bugs.md)
- [K279: A gateway with a wrong clock chose the wrong lesson of a course](bugs/k279-lesson-by-a-wrong-clock.md)
- [K281: A restore erased what a student had added to a lesson after an erasure](bugs/k281-repetition-erases-later-data.md)
- [K282: A restore carried out an erasure that had failed](bugs/k282-failed-erasure-takes-effect.md)
- [K278: A GIFT import cut an option at a sharp sign, and showed a title after a direction mark](bugs/k278-gift-signs-and-direction-marks.md)
- [K283: An undo before the start deleted a later, acknowledged stroke](bugs/k283-deferred-undo.md)
- [K280: A hand that one relay had refused was raised by the other](bugs/k280-refused-hand-is-raised.md)
- [K280: A hand that one relay had refused was raised by the other](bugs/k280-refused-hand-is-raised.md)
- [K285: Slow clocks on the directory's replicas deleted a class within a minute of its end](bugs/k285-retention-by-a-slow-directory.md)
- [K286: After two steps back of the floor nodes' clocks, `last_seen` equaled `first_joined`](bugs/k286-dates-after-two-steps.md)
- [K287: After a restore, every later recording lacked its slides](bugs/k287-recorders-read-no-file-after-a-restore.md)
- [K288: Wrong clocks on floor nodes advanced the session clock until its numbers wrapped](bugs/k288-session-numbers-wrap.md)
- [K289: A removal was repeated after a break, if a core had been stopped earlier](bugs/k289-removal-repeated-after-a-break.md)
- [K290 and K291: A restore undid an erasure in a lost or a deleted class](bugs/k290-erasures-in-lost-and-deleted-classes.md)
- [K297: An encoder took over a colleague's lesson if its teacher had prepared the next one](bugs/k297-encoder-in-a-colleagues-lesson.md)
- [K298: A GIFT file with Word's line breaks lost a question](bugs/k298-gift-with-words-line-breaks.md)
- [K299: The tablet of a teacher with an encoder could clear the next teacher's board](bugs/k299-tablet-beside-an-encoder.md)
- [K301: After a forced recovery, recorders did not fetch the audio from before it](bugs/k301-audio-of-an-earlier-log-epoch.md)
- [K308: A late recorder never got more than about 600 slides](bugs/k308-slides-of-a-late-recorder.md)
- [K300: A student was missing from a complete attendance report if a relay had several workers](bugs/k300-refused-visits-of-another-worker.md)
- [K314: A forward clock step ended a removal early if the class was idle](bugs/k314-step-while-a-class-is-idle.md)
- [K315: After a forward step and its correction, `first_joined` was in the future](bugs/k315-dates-after-a-corrected-step.md)
- [K306: A course's early students waited in an abandoned lesson](bugs/k306-students-in-an-abandoned-lesson.md)
- [K307: The installed page lost its link, or opened another student's](bugs/k307-installed-page-loses-its-link.md)
- [K322: A step of one replica's monotonic clock brought the archival forward](bugs/k322-clock-step-advances-the-archival.md)
- [K323: A canceled upload deleted written pages, and Redo lost the tablet's stroke](bugs/k323-board-after-missed-events.md)
- [K324: The recording of a `lost-ID` class could not be played](bugs/k324-recording-of-a-lost-class.md)
- [K325: After a restore, a future lesson's gap grew until it got cores](bugs/k325-gap-grows-after-a-restore.md)
- [K326: `POST /v1/tokens` dated a token by the gateway's own clock](bugs/k326-tokens-by-the-local-clock.md)
- [K328: After a rollback, a recording mixed the audio of two lessons](bugs/k328-two-lessons-in-one-segment.md)
- [K329: A restore undid a second erasure of a student from one class](bugs/k329-second-erasure-undone.md)
- [K330: A repeated erasure took later data from a class with over 1,024 events](bugs/k330-later-data-after-a-refused-repetition.md)
- [K312: A recorder removed heard speech from a bucket before its unmute was there](bugs/k312-unmute-written-late.md)
- [K317: A cut-off relay whose clock had jumped refused a timely quiz answer](bugs/k317-cut-off-relay-with-a-jumped-clock.md)
- [K316: The first half second of an encoder's sound was lost](bugs/k316-initial-burst.md)
- [K318: A rollback of the gateways' addresses cut the enrolled nodes off](bugs/k318-rollback-of-gateway-addresses.md)
- [K319: A gateway that had missed a deletion kept the revoked gateway](bugs/k319-gateway-misses-a-deletion.md)
- [K320: `status` failed if a gateway dialed another at an address of its own](bugs/k320-own-address-for-a-gateway.md)
- [K321: A new gateway with a used node ID was revoked for good](bugs/k321-new-gateway-with-a-used-id.md)
- [K327: Timely answers and questions were lost if the class ended just after a relay's stall](bugs/k327-held-answers.md)
- [K331: After a dip of an encoder's uplink, the picture trailed the sound](bugs/k331-picture-trails-after-a-dip.md)
- [K332: A tablet that reloaded opened the next teacher's lesson](bugs/k332-tablet-reloads-into-the-next-lesson.md)
- [K335: The teacher's audio was discarded once it was 260 ms old, while the video went on](bugs/k335-late-audio-beside-video.md)
- [K339: Without a quorum, a reconnecting encoder took over a colleague's lesson](bugs/k339-encoder-guesses-its-lesson.md)
- [K340: An encoder that reconnected after its lesson's end started the next one 50 minutes early](bugs/k340-encoder-starts-the-next-lesson.md)
- [K341: A tablet that reloaded while its encoder reconnected wrote on the next teacher's board](bugs/k341-tablet-reloads-during-a-reconnection.md)
- [K342: The library loaded its files only from the gateway that it was imported from](bugs/k342-library-files-ignore-the-fallback.md)
- [K343: Students who left a full relay lacked events](bugs/k343-events-at-departure.md)
- [K344: An embedding site's `mute` missed the sound of a rewind](bugs/k344-mute-misses-a-rewind.md)
- [K345: After an encoder dies, its class stays live for 20 s (open)](bugs/k345-dead-encoder-stays-live.md)
- [K346: An encoder that was started for the next lesson entered the previous one](bugs/k346-encoder-enters-the-previous-lesson.md)
- [K348: Writing hid the teacher's video if that was published over 300 ms after its capture](bugs/k348-writing-hides-late-video.md)
- [K350: Speech from before a consent, or from a mute, was played if it was published late](bugs/k350-late-speech-from-a-mute.md)
- [K352: A replay's file whose read timed out was an internal error](bugs/k352-timeout-of-a-replay-is-an-internal-error.md)
- [K349: A student who waited at a full relay got less than a quiz's duration](bugs/k349-waiting-student-quiz.md)
- [K347: Nobody could join an embedded page where Firefox refuses it storage](bugs/k347-join-needs-storage.md)
- [K353: After a restore, a deleted recording was final, empty and without a gap](bugs/k353-restored-record-of-a-deleted-recording.md)
- [K354: Restoring a backup of 4a4d6b9f lost the captions](bugs/k354-restored-captions-of-format-1.md)
- [K355: An erasure between two restores missed the classes of the second backup](bugs/k355-erasure-between-restores.md)
- [K351: A relay's death in an outage of floor control lost visits without a mark](bugs/k351-visit-lost-with-its-relay.md)
- [Independent tests of fixes](bugs/tests-of-fixes.md)
- [Runs and details that left the manual after 4a4d6b9f](measurements/manual-details-4a4d6b9f.md)
- [K356: A voice that was erased from a `lost-ID` class returned after a later restore](bugs/k356-erasure-from-a-lost-class.md)
- [K357: A jump of a relay's clock backdated a late quiz answer](bugs/k357-later-jump-backdates-an-answer.md)
- [K358: Students who heard nothing behind a slow relay counted as on time (narrowed)](bugs/k358-silence-counts-as-on-time.md)
- [K359: A repeated erasure removed what the student had said after it](bugs/k359-repetition-erases-later-voice.md)
- [K360: A backup that has an erasure removes a later voice](bugs/k360-restored-erasure-removes-later-voice.md)
- [K361: A caption after the recording's end lengthened the exported MP4](bugs/k361-late-caption-lengthens-the-export.md)
- [K362: After a reload, a resting palm erased writing](bugs/k362-palm-after-a-reload.md)
- [K363: Each deletion of a later page added a duplicate chapter](bugs/k363-deletion-adds-a-chapter.md)
- [K364: A drained relay and a short outage marked a complete report](bugs/k364-drained-relay-marks-a-report.md)
- [K365: A recording that was only in the recorders' memory was called ready](bugs/k365-ready-before-it-is-stored.md)
- [K366: Another gateway served an erased voice under the new revision](bugs/k366-erased-voice-under-the-new-revision.md)
- [K367: A rewind that stalled after catching up never returned to the live class](bugs/k367-rewind-stays-behind.md)
- [Faults that a new user met in the pages](bugs/faults-of-a-new-user.md)
- [K379: Writing that was prepared under 4a4d6b9f still reaches students](bugs/k379-writing-from-before-the-upgrade.md)
- [K380: A gateway loaded its erasure ledger in quadratic time](bugs/k380-ledger-loads-in-quadratic-time.md)
- [K368: A restart of all nodes refused timely quiz answers if the teacher stayed](bugs/k368-restart-refuses-timely-answers.md)
- [K369: A class that started without a quorum has no slide (open)](bugs/k369-start-without-a-quorum-hides-the-slide.md)
- [K387: A start overtakes another session's page turns (open)](bugs/k387-start-overtakes-page-turns.md)
- [K368: A restart of all nodes refused timely quiz answers if the teacher stayed (partly open)](bugs/k368-restart-refuses-timely-answers.md)
- [K369: A class that started without a quorum had no slide](bugs/k369-start-without-a-quorum-hides-the-slide.md)
- [K387: A start overtakes another session's page turns](bugs/k387-start-overtakes-page-turns.md)
- [K370: Slides do not cross a partition that only the teacher bridges (open)](bugs/k370-slides-behind-a-partition.md)
- [K371: A core that stalls repeatedly postpones a quiz without a bound](bugs/k371-stalling-core-prolongs-a-quiz.md)
- [K384: ffmpeg could not publish over a round trip above 100 ms](bugs/k384-ffmpeg-on-a-long-round-trip.md)
- [K388: ffmpeg hangs if its last DTLS flight is lost (open)](bugs/k388-ffmpeg-loses-its-last-flight.md)
- [K385: A quiz runs on during an outage of the relays](bugs/k385-quiz-during-an-outage-of-the-relays.md)
- [K372: A resumed download kept an erased voice](bugs/k372-download-keeps-an-erased-voice.md)
- [K373: A deleted recording's download survived online visits](bugs/k373-deleted-download-survives-a-visit.md)
- [K374: A download that another tab had removed was marked complete](bugs/k374-downloaded-without-files.md)
- [K375: A player from a recording's link had no fallback gateway (open in part)](bugs/k375-recording-link-without-fallback.md)
- [K376: A teacher's or moderator's replay stops when the link expires (open)](bugs/k376-staff-replay-ends-with-the-link.md)
- [K377: A course's link with `&recording=ID` could not be played](bugs/k377-course-link-with-a-recording.md)
- [K378: Removed captions made Download report a deleted recording](bugs/k378-removed-captions-fail-a-download.md)
- [K390: A check removed a newer, valid download](bugs/k390-check-removes-a-newer-download.md)
- [K391: The upgrade removes some valid downloads of 4a4d6b9f (open)](bugs/k391-upgrade-removes-valid-downloads.md)
- [K392: A download without a service worker does not open offline (open)](bugs/k392-download-without-a-service-worker.md)
- [K393: A link with another class's recording ID removed that download](bugs/k393-link-removes-another-download.md)
- [K394: A download from a player that preceded an erasure was removed at the next load](bugs/k394-download-with-an-outdated-manifest.md)
- [K381: After a restore, pending erasures were retried four times a second](bugs/k381-pending-erasures-retried-without-a-pause.md)
- [K382: After a restore, a gateway that missed an erasure serves the student](bugs/k382-gateway-that-missed-an-erasure.md)
- [K383: A restore publishes a deleted recording again](bugs/k383-restore-records-a-deleted-recording-again.md)
- [K386: Each short outage restarted the grace period of an absent teacher](bugs/k386-outages-restart-the-grace-period.md)
- [K389: After a restore, a gateway with a full disk served an erased student](bugs/k389-full-disk-stops-the-ledger-copy.md)
