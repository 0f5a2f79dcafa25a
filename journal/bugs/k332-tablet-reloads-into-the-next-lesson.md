# K332: A tablet that reloaded opened the next teacher's lesson

**Found by** an independent, model-run test of the course's lesson choice. [K253](k238-overlapping-lessons.md) had named this limit, and [K297](k297-encoder-in-a-colleagues-lesson.md) widened it.

**Symptom.** A teacher taught through an encoder with its own user ID. In the last 15 minutes before the next lesson, her tablet's course link opened that one.

**Cause.** To a gateway, that tablet looks like the next teacher beside a colleague's overrun.

**Fix.** The browser stores the lesson in which it was a tablet, with the newest teacher that it saw there. The link opens it again while the same teacher is live there, unless the user is in the course's current lesson.
A tablet that first joins in those 15 minutes still needs `class` in its link, as docs/timetable.md says.
A first version kept the first teacher, so an independent test of it still failed if the laptop had preceded the encoder. The tablet notices a new teacher within 12 s.

**Test.** "a tablet that reloads stays in its live lesson, although the next one is due" in `web/test/course-changes.test.ts`, which failed before the change.
