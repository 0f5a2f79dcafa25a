# K232: A link to an ended lesson stayed at "Join class"

`course.test.ts` failed in one run of CI, and in 7 of 36 repetitions. Its link to the notes of a lesson that had just ended showed the lobby for good.

The first guess was a timeout under load, and 34 runs that logged every response all passed. A dump after the failure showed the reply: `live`, from the gateway that had acknowledged the end.
A class's information is cached for a second, and the gateway's own end or creation did not outdate it. The lobby then read it again only before a start.

Both now outdate the cache, as a `PATCH` does for records. Another gateway can still be a second behind, so the lobby of a link with an ID also repeats the read.
Repeating it in every lobby without a state was tried, and replaced the error of a failed join, which `lifecycle.test.ts` expects to stay.

`TestClassInfoFollowsTheGatewaysOwnEndAndCreation`, and "a link to an ended lesson shows it although the first read fails" in `course.test.ts`, show the two parts.
