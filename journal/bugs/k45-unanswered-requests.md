# Requests were never answered

**Found by** an independent, model-run test of floor control, by the swarm's seeds 92401416 and 92401195 at intensity 5, and in this
journal.

**A student's 17th request.** After a relay's death, 4 of 20 questions waited for ever, because the session kept only 16 answers. A
further request now waits until the client has confirmed an earlier answer, which can take 1.5 s. Test:
`TestStudentGetsEveryAnswerAfterLosingAll`.

**A teacher's newest session.** It lacked events and answers, because an older session had taken the class from it. That one had waited
for a core, and compared its start with the newer epoch's stamp. The class clock had stepped in between, so it thought that it had joined
later. It now also yields if the other's number is ahead of its own by less than it has waited, which needs no class time. A session that
reaches a core within a second still wins whatever its number.

The first attempt examined only the first teacher that a session saw. It passed both shrunk files, and failed the original seed 92401416,
in which the two claims race. Tests: `waiting-teacher-after-core-restart.yaml`, `waiting-teacher-after-clock-step.yaml` and
`teachers-race-at-clock-step.yaml` among the simulator's regressions.

**A moderator after a core's replacement** no longer occurs: the wait for the teacher's confirmation went with the old stamping. On real
processes, a ban took 113 and 120 ms in two runs.

**720,000 hands** was a property of `BenchmarkStormSize`, which sends each batch once to one replica. The overload changes the leader. In
one run each on four shared CPUs, the term went from 2 to 4; 627,075 hands were answered without repetitions, and all in 3.0 s when the
sender repeated them to the current leader every 500 ms, as a relay does. Nothing was changed.
