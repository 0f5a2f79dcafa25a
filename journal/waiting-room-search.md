# A core's stop made every waiting student and relay search

**Found by** an independent, model-run record of clients under faults.

**How it showed.** While 60 students waited for the teacher, stopping one core caused 551 handshakes at nine relays within 3 s. If the core stayed down and the students left,
the relays kept the class, and the core was not replaced.

**Cause.** A core that has no teacher and misses a peer cannot exclude that the teacher is there, so every path is stale, and every child dials all its candidates.
Each relay's dials then count as children of the other relays.

**Fix.**

- A core that heard all its peers without a teacher knows that the class still waits. Only a sample of about 8 to 16 viewers then searches at once, and the others start within a minute.
  A core that gets the teacher attests that. The first viewer to find it carries the attestation across, which starts all other searches.
- A relay that has had no viewer at or below it for 20 s of such a search keeps only its primary and its two pinned parents, until a viewer returns.

The original test now counts 264 handshakes, with those between relays. It expects none, but without any search nobody would find a teacher behind a partition.
In the other test, the core is replaced 44 s after the students have left.

**Cost.** A viewer who reaches the teacher's side when nobody in the sample does can hear the teacher up to a minute later. A class with under 16 viewers searches as before.
If the core stays down, every waiting viewer still ends up connected to all its candidates.

**Failed attempts.** Ending only the relays' search left them connected as each other's standby, and as the parent with a quorum. At first, a restarted core also attested
a teacher who had been there all along.

**Tests.** `classtest/waiting_room_test.go`.
