# Tracing a restream

## Problem

At 35f0f1e9 a student's token let MediaMTX pull a lesson over WHEP and forward it. The picture had no mark, one token played on three
gateways at once, and a ban covered one lesson.

## The viewer code

| Option | Why not |
|---|---|
| The student's name or ID | It shows personal data to everybody who sees the screen, and can be 128 bytes long |
| A hash of the class and the ID, made in the page | Anybody could compute a classmate's code, and put it on a restream |
| An HMAC under the ticket key | A rotation of that key would make every earlier code unresolvable |
| A stored table of random codes | One more store for erasure, retention and backups, and a write for each join, which needs a quorum |
| **An HMAC under a random key in the class's record** | Chosen |

The key arrives with the cached list of classes, so a join still needs no quorum. A successor copies it with the schedule. The resolution
computes the code of every student in the attendance, so erasure and deletion need no new step. The key stays when the setting is turned off.

The page jumps the code every 2 s instead of moving it smoothly, which would keep a phone's compositor busy. It selects a position in the
visible part of the board, because a magnified or tall slide scrolls.

**Measured** on two screenshots of a window of 1,366 pixels with a nearly empty board: Tesseract read both labels correctly after H.264 at
full size (CRF 23), at 854 pixels (CRF 30) and at 640 pixels (CRF 34). Busy slides and camera pictures of a screen were not tried.

The first test could not resolve the code of a student who had only replayed, because the player first reported after a minute. It now
reports its first second.

## One session

WHEP sessions used to announce the number 0, so that a forgotten player could not end the student's page. That also let any number of
players run. Refusing WHEP while a client is connected would protect the page, but the cores' table keeps a session for up to 150 s after
its end, so a student who changed to an old phone would be locked out. The newest session now wins, as it does between clients. A session
announces itself only once its peer has connected. Otherwise an offer whose answer was lost would end the session that still plays.

## Bans from a course

| Option | Why not |
|---|---|
| Copy the ban into every lesson, and into each new one | An ended lesson accepts no ban, so its recording would stay open. A term has hundreds of lessons |
| Only the gateways refuse | A ticket is renewed without a gateway, so the restream would go on |
| Remove the student from live lessons, for the usual minute | A changed client returns with its ticket |
| **The directory stores the ban, gateways refuse, and lessons with cores get a copy** | Chosen |

The copy reads the directory's state after the write, and again after the copy. If it copied the request's kind, a slow ban could follow a
later unban into the lessons. The cost is that a lesson cannot tell the copy from a teacher's ban, so an unban ends both.

A ban is found by a digest, and holds the ID only for the list. An erasure removes the ID. Removing the whole ban would have let a banned
student return by asking for an erasure.

**Not solved.** If the gateway dies between the directory's write and the copies, and nobody repeats the request, a connected student
stays until the lesson ends. The caller has got no success then.
