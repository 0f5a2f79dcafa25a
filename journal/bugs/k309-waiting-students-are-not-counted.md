# K309: The teacher and `status` omitted the students who wait

**Found by** an independent, model-run test of full relays on real processes.

**How it showed.** 40 students attended, and 28 of them waited without audio. The teacher and `classroom status` showed 12 students, all on time.

**Cause.** A client reported itself only to a source that had delivered. The relay uncounted a child after 900 ms of silence, although a waiting one pings every 2 s.
`Inspect` counted it as a standby.

**Fix.** A waiting client reports one viewer who is not on time. `Policy.IsPeerWaiting` gives its session the silence limit of a standby, 3.5 s. `Inspect` counts it.
The original script now shows 40 students, 12 on time, and `status` lists the problem.

One student's own connection was still described as a standby, so the diagnosis blamed a frozen tab. It now has `is_waiting`, and the diagnosis names the full relay. That was not run on real processes.

**Test.** `TestWaitingStudentsCountAsViewersWhoAreNotOnTime`, `TestRelayReportsWhichStudentsWait` and `TestDiagnosisNamesTheFirstFaultOnThePath`.
