# K37: with a reused name, a link led to the wrong class

**Found by** an independent, model-run test of the pages in Chromium (W12).

**Symptom.** After the next class with the same name was created, the old link gave that class's attendance, and nothing led to the ended
one. Before that, a new link said only "The class has ended", and a teacher's page never noticed the new class.

**Cause.** A token holds the class's name, and the page always asked for the newest class with it.

**Fix.** The browser remembers the classes that each link has joined. If the newest is not among them, the page shows the earlier one with its
files, and a button leads on. An ended class is named with its title and the time of its end, and every role's page follows to a successor.
Binding tokens to class IDs was rejected: academies issue links before the class exists, and may use one link every day.

**Cost.** One tap for a teacher who reuses a link, and the field `ended_at`.

**Another browser** had no such memory, and showed the newest class. An old and a new link can have the same claims, so the page of a teacher or moderator now records
its link with `PUT CLASS/joined`, and reads that list when it opens. The directory keeps 8 bytes of each token's SHA-256 digest, for a class's newest 32 links.
Recording it in the join was rejected, because a join must not wait for a quorum, and only the page can repeat the request after a gateway's death.
It costs one log entry for each such page load and join, and one optional stored field. For classes before this version, the page has only its browser's memory.

At first a read that failed within 1 s counted as an empty list, and an independent, model-run test got the newer class's attendance after a pause of floor control.
The page now repeats its reads. Meanwhile it offers no ended class's files, but does open the lobby, which the earlier class's screen then replaces.
A further test found that a tap in that lobby still led to the newer class's files, and that the replaced lobby left the camera on. The lobby's exit now waits too, and its devices close.

**A link that only an encoder or a program had used** was not recorded. A gateway now queues each teacher's join, over WHIP too, and repeats the write until the
directory has it. The join waits for nothing. In format 7 a class keeps 256 links. That costs one more log entry for each teacher's join, and at most 2.3 KB for a class.

That fix bound a new link to the previous class, if a gateway's stale cache admitted it there, as an independent, model-run test found. The gateway now first reads the
class, and records no join from its last second or later (`TestLinkIsNotRecordedForAClassThatEndedBeforeTheJoin`). That costs one more log entry. The comparison
relies on the gateway's and the floor leader's wall clocks, but only if the class has ended before the write.

**Open.** The queue is in memory, so a program's link is lost if its gateway stops before a quorum returns (`TestFaultProgramsLinkOutlivesItsGatewayWithoutAQuorum`).
Gateways have no disk, an encoder repeats nothing, and a join must work without a quorum. Nothing can supply the links from before format 6.
A moderator's join through a program is not recorded, because one that joins often with new tokens would displace the teacher's link.
A page that a stale cache admits still records the previous class, in the browser and with `PUT /joined`, as an independent, model-run test found (`web/test/stale-join.test.ts`).
That request lacks the time of the join, and refusing every ended class would lose the link of a moderator who joined just before the end.

**Tests.** `web/test/class-end.test.ts`, `TestDirectoryRemembersTheLinksOfEachClass`, `TestLinkThatOnlyAProgramHasUsedLeadsToItsClass`, `TestLinksOfAnOutageAreRecordedAfterIt`.

## Superseded: the person selects the class

Every attempt above kept a history of which link had joined which class. A join needs no quorum, so that history could always be incomplete or stale, and
the page then offered another class's attendance. The history is deleted, with about 350 lines. A link opens the newest class, and "Earlier classes" lists the
name's ended classes by title and date. That costs one tap. Binding tokens to class IDs was rejected, because academies send links before the class exists.
`web/test/class-end.test.ts` replaces the tests named above.
