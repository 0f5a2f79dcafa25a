# K310: A waiting student's requests had no answer at a relay without a quorum

**Found by** an independent, model-run test of full relays on real processes.

**How it showed.** All relays were full, and one could not reach floor control. Its 10 waiting students had no answer to a hand after 30 s, although their standbys had a quorum.

**Cause.** A waiting subscription got no heartbeat, so its client assumed the best of that relay. `Status.HasQuorum` was also always false.

**Fix.** Each send to a waiting student carries the heartbeat, which causes no send of its own. A full relay counts as down once its heartbeats stop or lag by 1 s, and not by 400 ms,
because it may read its input late. The student keeps its position in the list while its requests go to the standby.

**Failed attempts.** Heartbeats only in due answers to pings, as a standby gets them. The acknowledgement often leaves early with events, and on real processes 2 of 28 students had no heartbeat after 40 s.
With heartbeats, a lesser defect of the primary at first started a lasting trial at a full standby, so that students were in two lists (`TestWaitingViewerTriesNoFullRelayForAQuorum`).

**Cost.** A heartbeat and a report in each send. The client learns of both relays at its pings, so a request can take about 2 s longer to move than a served student's.

**Test.** `TestWaitingStudentSendsRequestsToAStandbyWithAQuorum`.
