# K37: with a reused name, a link led to the wrong class

**Found by** an independent, model-run test of the pages in Chromium (W12).

**Symptom.** After the next class with the same name was created, the old link gave that class's attendance, and nothing led to the ended
one. Before that, a new link said only "The class has ended", and a teacher's page never noticed the new class.

**Cause.** A token holds the class's name, and the page always asked for the newest class with it.

**Fix.** The browser remembers the classes that each link has joined. If the newest is not among them, the page shows the earlier one with its
files, and a button leads on. An ended class is named with its title and the time of its end, and every role's page follows to a successor.
Binding tokens to class IDs was rejected: academies issue links before the class exists, and may use one link every day.

**Cost.** One tap for a teacher who reuses a link, and the field `ended_at`.

**Open.** Another browser has no such memory and shows the newest class; the API's `?id=` reaches the others. The page cannot fix that, because an old and a
new link can have the same claims. Floor control would have to store the links that have joined each class, which was not attempted.

**Test.** `web/test/class-end.test.ts`.
