# Journal

One file for each key decision, with its options, numbers and failures. `experiments/` has the programs behind some of the numbers.

- [Bans, newest sessions and renewal](admission.md)
- [The code against what it relies on](assumptions.md)
- [Attendance without a record per viewer and second](attendance.md)
- [Bandwidth estimator](bandwidth-estimator.md)
- [The baseline](baseline.md)
- [Carrying datagrams to and from a browser](browser-carrier.md)
- [Playing and publishing real media in a browser](browser-playout.md)
- [Getting a browser's video to the core](browser-video-upload.md)
- [Keeping bulk data on disk](bulk-data.md)
- [A client that is behind](catch-up.md)
- [How viewers are judged in bounded memory](checker-design.md)
- [A class's lifecycle, and what a page may claim](class-lifecycle.md)
- [The control plane at 1,000 nodes](control-plane-scale.md)
- [Replacing lost cores](core-replacement.md)
- [The size of a viewer's datagrams](datagram-size.md)
- [Real media for the demo teacher](demo-media.md)
- [Deployment, status and the soak](deployment.md)
- [Stamping by epochs](epochs.md)
- [Erasure code for video](erasure-code.md)
- [Failure detection and rerouting](failure-detection.md)
- [One scenario file for the simulator and for real processes](fault-injection.md)
- [Figures of 278ff43](figures-278ff43.md)
- [Figures between 278ff43 and 5bdbaf3](figures-5bdbaf3.md)
- [Restarting a replica on any disk](floor-recovery.md)
- [Raft without I/O, with replayable elections](floor-replication.md)
- [Ordering requests, and refusing them truthfully](floor-request-order.md)
- [Gateways and ordinary input](gateway-guards.md)
- [The hand-raise storm](hand-raise-storm.md)
- [Handoff and playout](handoff.md)
- [The late joiner's snapshot](late-joiner.md)
- [The tree's boundaries, and the manual](layout.md)
- [Link model](link-model.md)
- [The load generator](load-generator.md)
- [Control mesh](mesh.md)
- [Mutes and audience counts](mutes-and-audience.md)
- [Fewer sends between nodes](node-link-pacing.md)
- [Overload control](overload.md), [full relays](full-relays.md), [the admission of handshakes](handshake-admission.md), [a carrier's outage](carrier-outage.md)
- [Comparing with MediaMTX and Janus](peer-benchmark.md)
- [Membership in the directory](membership.md)
- [Placement](placement.md)
- [A delay for each voice, and waiting for late speech](playout.md)
- [Closing a quiz fairly, and keeping its answer secret](quizzes.md)
- [The relay's hot path](relay-hot-path.md)
- [Repair against a deadline](repair.md)
- [Repeated taps, moving controls and reloads](repeated-taps.md)
- [Running one scenario on many machines](scale-out.md)
- [The evening, real placement and a long lesson](evening.md)
- [Screen share, and a still screen](screen-share.md)
- [Simulator](simulator.md)
- [Withholding prefetched slides](slide-keys.md)
- [Storing and delivering slides](slides.md)
- [One source selection, on end-to-end heartbeats](source-selection.md)
- [Several parents on one link](link-sharing.md)
- [Due times, recovering frames and verdicts on suites](stage-checks.md)
- [Stamping: the model against the code, and leases](stamping.md)
- [WHIP, WHEP and ICE-TCP](standard-endpoints.md)
- [The swarm, and the oracle of T19](swarm.md)
- [The length of a viewer's tick](tick-length.md)
- [Tickets and the gateway's class list](tickets.md)
- [Keys of other signers](token-keys.md)
- [Transport: the send path, the event loop and handshakes](transport.md)
- [Video on full and lossy links](video-scheduling.md)
- [Requests that wait: listings, the outbox and quiz receipts](waiting-requests.md)
- [Wake-ups, and the collapse under overload](wake-ups.md), [fixed costs](fixed-costs.md)
- [Warm standby against cold reconnect](warm-standby.md)
- [An independent check of the promises](promise-check.md)
- [Students' notes come from the gateways](student-notes.md)
- [Undo and the pen before floor control has answered](undo-in-an-outage.md)

## Bugs

One file for each bug: who found it, how it showed, its cause, the fix and its test.

- [A mute was reported as applied, and was lost](k08-pending-mutes.md)
- [K16: an upload showed its first page to the class](k16-upload-shows-slide.md)
- [K5: the upgrade from disk format 2](k05-upgrade.md)
- [K60, in part: a socket test counted other processes' datagrams](k60-stray-datagrams.md)
- [Lost attendance was reported as complete](k11-unflagged-attendance.md)
- [Attendance was marked by its faults, not by its losses](attendance-coverage.md)
- [A visit without a reported end lasted, or was a gap, until the class ended](visits-that-never-end.md)
- [Bans and removals applied late in a class without people or media](k21-exclusions-in-empty-classes.md)
- [An abandoned class stayed live](k30-abandoned-classes.md)
- [The time attended was too short or too long](k32-time-attended.md)
- [K19: a claim `Role` overrode `role`](k19-claim-case.md)
- [K40: tokens of a valid published key got 401](k40-published-keys.md)
- [K18, in part: a retired or withdrawn key kept admitting people](k18-retired-keys.md)
- [K6: `retention_days` deleted classes early](k06-retention.md)
- [K7: a reload in an outage damaged the board](k7-board-after-reload.md)
- [One student's packets stalled every class on a core](k13-work-budget.md)
- [A revoked relay kept getting the class](k18-revoked-node.md)
- [Connected speakers were released as disconnected](k26-connected-speakers-released.md)
- [With the teacher away and a core down, the stage froze](k44-stage-without-teacher.md)
- [A teacher who was offline at the end never learned of it](k43-missed-end.md)
- [A partition during a core's replacement silenced every region](k23-partition-at-replacement.md)
- [The teacher's count of students doubled while cores recovered](audience-during-recovery.md)
- [Planned changes of the cores left the teacher without any](stranded-teacher.md)
- [Nodes gave out addresses at which nothing listened](k23-reported-addresses.md)
- [A core's stop made every waiting student and relay search](waiting-room-search.md)
- [A teacher's acknowledged strokes appeared on no board during a partition](events-at-a-third-core.md)
- [Without a quorum, video and speakers stopped although no device crashed](k52-seals.md)
- [The upgrade from disk format 2 erased quizzes and scores](upgrade-replay-rules.md)
- [K35: `student remove CLASS ..` ended the class](k35-dot-segments.md)
- [K12: one JPEG made a board impossible to export](k12-rgb-jpeg.md)
- [K14, in part: one image or export exhausted or blocked a gateway](k14-images.md)
- [K42, in part: slides were rotated or gray](k42-slide-images.md)
- [K47: uploads and downloads hung over HTTPS, and a slow upload failed](k47-http-limits.md)
- [K8: the page showed a mute as applied that no core had](k8-mute-in-the-page.md)
- [A returned student's hand expired just after its read](hand-expires-after-its-read.md)
- [A new session took an uploaded page for a free one](page-count-before-takeover.md)
- [Start class overtook a page turn after a reload](start-overtakes-queued-turn.md)
- [Start class revealed a page that the teacher had left](start-reveals-another-page.md)
- [Start class overtook the removal of a slide](start-overtakes-removal.md)
- [A tab with another class kept the stamping state from being saved](epoch-store-of-another-tab.md)
- [End class overtook a pending action](end-overtakes-actions.md)
- [A gateway without the sign-in's keys was healthy](health-without-keys.md)
- [A WHEP page stayed with a gateway that had lost the class](whep-page-at-a-cut-off-gateway.md)
- [K37: with a reused name, a link led to the wrong class](k37-reused-class-name.md)
- [K38: pages dropped actions silently, or claimed what did not happen](k38-pages-say-what-happened.md)
- [K43: the teacher's page hung if the class ended while it reconnected](k43-end-in-the-page.md)
- [K42: a PDF that is damaged in part went unnoticed](k42-damaged-pdf.md)
- [A PDF's slides lacked annotations, and figures after a gateway's death](pdf-missing-content.md)
- [K53: the echo suppressor silenced a new speaker for half a minute](k53-echo-suppressor.md)
- [The teacher's tools acted on a board that was not current](board-tools-on-a-stale-board.md)
- [A browser stayed silent long after an outage](browser-dial-timeout.md)
- [A delayed copy of an HTTP write reverted a later one](k01-delayed-writes.md)
- [An accepted hand was not raised](k09-older-session-hand.md)
- [An ended class's client removed a slide of the next class](k10-ended-client-slide.md)
- [Listing the bans hung, and stalled other classes](k15-long-banned-id.md)
- [A scheduled class went live after an interrupted creation](k17-interrupted-creation.md)
- [A refused promotion took effect, and another was not refused](k25-refused-promotions.md)
- [An ended class was served, and its successor refused](k31-ended-class-served.md)
- [One scheduled start emptied the lists](k34-distant-schedule.md)
- [Teachers' incarnations collided, and a new tab was told that it was replaced](k41-session-numbers.md)
- [Similar names did not conflict, and an acceptance had the wrong error](k42-similar-names-and-accept.md)
- [The Go client's writes ignored its fallback gateways](k49-fallback-gateways.md)
- [K60, in part: most scenarios did not enforce safety](k60-safety-rows.md)
- [K14, in part: one WHEP student exhausted a gateway's memory](k14-webrtc-sessions.md)
- [K49, in part: one failed accept stopped a gateway's ICE-TCP](k49-ice-tcp-accept.md)
- [A quiz could be answered after its close](k20-late-quiz-answers.md)
- [A clock step shortened a quiz, and its histogram lacked answers](k27-quiz-clock-steps.md)
- [A quiz was revealed while its answers waited in a partition](reveal-waits-for-answers.md)
- [A joiner got an open quiz only after the shown page](quiz-behind-the-shown-page.md)
- [A search refused a student's whole ID](search-for-a-long-id.md)
- [A question that had waited was refused as too frequent](k42-waiting-questions.md)
- [Requests were never answered](k45-unanswered-requests.md)
- [A replaced teacher's request erased the next session's strokes](replaced-teacher-requests.md)
- [A teacher's sessions as a moderator evicted the teaching one](sessions-of-two-roles.md)
- [K39: valid H.264 from WHIP gave no picture](k39-h264.md)
- [K58: WHIP ignored repairs and lost speech, and a NAT rebinding ended sessions](k58-whip-repairs-and-clock.md)
- [With WHIP simulcast, viewers showed pictures twice](whip-simulcast-times.md)
- [The Go client kept using a dead HTTP/2 connection](join-dead-connection.md)
- [A cut-off relay dismissed an unbanned student](k33-stale-ban.md)
- [Viewers stayed with a replaced teacher throughout a partition](k29-replaced-teacher.md)
- [K28: WHEP sent video before earlier strokes, and repeated pictures](k28-whep-video-order.md)
- [WHEP admitted banned students, and ignored their other sessions](whep-admission.md)
- [The WHEP page hung or lost its class, and pages ignored other gateways](whep-page.md)
- [A browser's video froze after the class clock stepped back](video-after-clock-step.md)
- [Joiners never finished a large page, and a client never caught up](k48-large-pages.md)
- [Speakers stop after a crash without a quorum, and go on briefly after a release](k62-k63-limits-of-stamping.md)
- [K2: after a rollback, acknowledged events reached nobody](k02-log-epochs.md)
- [K3: a restore reused class IDs](k03-class-ids.md)
- [K4: a backup that verified restored classes that answered nothing](k04-backups.md)
- [Replicas that were catching up lost writes, or never finished](replica-admission.md)
- [Restarted cores adopted any state from the teacher's client](k22-forged-state.md)
- [A lesson that floor control did not see was reported as complete](attendance-gaps-behind-a-partition.md)
- [A class that was started without a quorum stayed `waiting`](start-lost-with-a-reload.md)
- [A start without a quorum was silent, or overtook a page turn](start-without-a-quorum.md)
- [Students got a slide a day before the scheduled start](slide-before-the-schedule.md)
- [A delayed invitation left a speaker on stage without a teacher](invitation-of-an-absent-teacher.md)
- [K51, in part: an address change during a handshake caused 10 s of silence](k51-handshake-address.md)
- [K51: viewers with a live path heard no teacher](k51-silence.md)
- [K54: a viewer who lost both relays missed a speaker's whole turn](k54-search-behind-cores.md)
- [K55, K57 and K59: speech and video on a full, lossy link](k55-full-links.md)
- [K56: a mass reconnect sustained its own overload](k56-mass-reconnect.md)
- [The teacher's first words were dropped while a speaker's microphone was off](first-words-dropped.md)
- [A teacher who drew on a narrow uplink overloaded it](audio-only-uplink.md)
- [A viewer whose downlink collapses loses up to 0.7 s of the teacher](downlink-collapse.md)
- [Slides freeze the video on a link that just carries it](slides-freeze-video.md)
- [A speaker's last words played after the first of the next turn](turns-out-of-order.md)
- [Nobody heard a speaker whose class clock was ahead](speaker-clock-lead.md)
- [Full disks despite the reserve](k24-full-disks.md)
- [A floor node with I/O errors kept leading](k46-io-errors.md)
- [A store of a newer Pebble format was set aside](newer-pebble-format.md)
- [K2: outdated log epochs kept people out of their class](k02-outdated-log-epochs.md)
- [`force-recovery` discarded the log of a replica that paused for a second](override-omits-paused-replica.md)
- [A deleted class's students stayed in later backups](remnants-after-a-deletion.md)
- [A transfer over a slow link never finished, and no group kept a leader](transfer-delays-heartbeats.md)
- [A session token read the encoder of a later class](encoder-of-another-class.md)
- [The Go client could not end a class after its token expired](go-client-session-token.md)
- [A quiz answer was proposed until the class ended](abandoned-quiz-answer.md)
- [A replaced session's delayed Leave freed its successor's slot](leave-of-a-replaced-student.md)
- [Parallel bans flooded the log](parallel-bans.md)
- [A hand was refused after a long partition](hand-backlog.md)
- [Status, selftest, alerts and reloads reported success](k36-false-success.md)
- [A reused node ID silenced a class](reused-node-id.md)
- [An added relay was no parent for running classes](added-relay-as-parent.md)
- [Export kept a deleted key, and other faults of the commands](operator-commands.md)
- [A spreadsheet converted names to booleans and dates](k42-spreadsheet-names.md)
- [`init` laid out three replicas where five were safe](replica-count.md)
- [A drained node lost its last visits](visits-at-a-drain.md)
- [K50: slow writes of floor control](k50-slow-floor-writes.md)
- [A class that ended while all its cores were down never ended for its people](end-without-cores.md)
- [A device that returned in an outage lost its new writing](returned-device-loses-writing.md)
- [A replaced device's upload overwrote the new device's slides](replaced-device-overwrites-slides.md)
- [Delete page showed a solution after a reload](delete-page-shows-upload.md)
- [End class dropped the slides for which it waited](end-class-after-failed-upload.md)
- [A rotation of the ticket key blocked uploads and End class](session-token-after-rotation.md)
- [Replicas archived different bytes for one board](archived-board-header.md)
- [WHIP and WHEP failed behind a NAT without hairpinning](whep-behind-a-nat.md)
- [A deleted board kept its disk space](deleted-board-keeps-space.md)
- [The diagnosis blamed the microphone before a class's start](diagnosis-before-the-start.md)
- [A replica with a full disk never took the deletions](deletions-before-files.md)
- [A replica never caught up on a large board over a lossy link](lossy-transfer.md)
- [End class never tried the page's own gateway after a hedged join](own-gateway-as-fallback.md)
- [The undo of an eraser's sweep silenced the teacher](undo-of-sweep-blocks-audio.md)
- [K60, in part: the checker excused more than the targets do](k60-exemptions.md)
- [A replaced teacher's client changed slides and ended the class](replaced-client-writes.md)
- [A Go client reported an old mute after its rejoin](mutes-after-rejoin.md)
- [A revoked gateway kept its control connections](revoked-node-id.md)
- [Two small PNG files blocked every class's uploads](exif-pointer-arrays.md)
- [An upload waited for a frozen gateway for good](upload-at-frozen-gateway.md)
- [Each erasure sent every WHEP viewer the whole page](whep-erasure-backlog.md)
- [The page gave up on a download after five minutes](slow-download.md)
- [WHIP and WHEP could mistake a class for another with its name](webrtc-recreated-class.md)
- [A slide could be uploaded to a deleted page](deleted-reserved-page.md)
- [A hand that was lowered and raised offline kept its position](offline-hand-order.md)
- [A question was refused as too frequent after the student's outage](offline-questions.md)
- [Open: a removal without cores outlasts its minute](removal-without-cores.md)
- [Delete page showed a page that the teacher had only prepared](prepared-page-shown.md)
- [One student's SDP offers silenced another class's WHIP teacher](costly-offers.md)
- [An HTTPS gateway logged clients' addresses](logged-addresses.md)
- [A malformed `?id=` ended the newest class](malformed-class-id.md)
- [Two slow downloads of the board blocked the class's attendance](pdf-blocks-attendance.md)
- [A catch-up over a slow link sent the log several times](repeated-probes.md)
- [A replaced floor node's machine kept its access](replaced-floor-key.md)
- [`--allow-stale` refused the last copy of the data](last-copy-backup.md)
- [The student with the ID `/` could not be banned](slash-user-id.md)
- [The list of ended classes started again at an unknown ID](unknown-page-start.md)
- [`status` passed while no browser could join](status-credentials.md)
- [One gateway's wrong clock misdated a class](misdated-creation.md)
- [A browser played a muted speaker for another second](muted-speech-in-the-output-queue.md)
- [After a browser's crash, one Undo removed several strokes](undo-after-a-browser-crash.md)
- [New page showed a hidden slide after an unanswered upload](new-page-after-an-unanswered-upload.md)
- [End class overtook a pending removal of a slide](end-overtakes-slide-removal.md)
- [The page rounded a numeric user ID](numeric-user-id-in-the-page.md)
- [People ignored a search's text after 20 characters](people-search-truncated.md)
- [An earlier device lowered an acknowledged hand](hand-from-an-earlier-device.md)
- [A tab that had been frozen showed a lowered hand as raised](hand-after-a-frozen-tab.md)
- [One delayed answer could discard a backlog of strokes](board-queue-exceeds-the-window.md)
- [A second student on a device was told of a late answer](quiz-result-of-another-student.md)
- [An unanswered Open quiz was not shown as pending](unanswered-quiz-opening.md)
- [The Go client's `Done` stayed open after the class](go-client-done-after-the-end.md)
- [Without a quorum, a second teacher took over unasked](takeover-without-a-quorum.md)
- [A floor node with an older program dropped quiz answers](floor-protocol-version.md)
- [A power failure after an installation left empty files](installer-power-failure.md)
- [`status` succeeded although no node had a change](status-against-the-cluster-directory.md)
- [A restore took the backup of an abandoned upgrade](abandoned-backups.md)
- [A replaced floor node kept the old machine's debug IP](replaced-debug-ip.md)
- [Students do not rejoin after a key rotation and a rollback](rejoin-after-a-rotation.md)
- [A scored answer was shown as late](answer-recorded-after-a-reload.md)
- [A WHIP stream that reached no core was reported as playing](encoder-without-a-core.md)
- [A teacher went live with closed devices, or replaced another unasked](join-during-the-earlier-class-check.md)
- [A WHEP page waited 20 s for a stalled slide](whep-slide-stall-timer.md)
- [`status` succeeded with every relay drained](all-relays-drained.md)
- [A replaced floor node and its successor both served](two-replicas-with-one-id.md)
- [Redials sustained an overload after a pause of floor control](mesh-redial-overload.md)
- [Allocation in the client and the load generator](generator-allocation.md)
- [Slides were small or had other colors, without a warning](slide-conversion.md)
- [The format of a recording](recording-format.md)
- [Two recorders that merge by union](recording-replication.md)
- [Replay, rewind and export](recording-replay.md)
- [Quizzes and attendance claim only what is known](quiz-and-attendance-uncertainty.md)
- [Which board pages were shown](shown-pages.md)
- [A restore never chooses between backups](restore-file-order.md)
- [A rollback needs every replica](rollback-needs-every-replica.md)
- [`lost_events` failed for lossy phones whose pages were still loading](hidden-page-timeout.md)
- [A class's state at 250,000 students](class-state-at-scale.md)
- [A future class costs nothing](future-classes.md)
- [Students behind one link yield video to each other's audio](shared-links.md)
- [Strokes travel as deltas](stroke-deltas.md)
- [A phone's time to the first audio](phone-join.md)
- [A phone's bytes](phone-bytes.md)
- [One rule for finding the teacher](teacher-search.md)
- [Moderating thousands of questions](question-moderation.md)
