# K377: A course's link with `&recording=ID` could not be played

**Found** by an independent, model-run test of the clients, on real processes with Chromium.

**How it showed.** The page requested `/v1/classes//recording`, and said "Something went wrong".

**Cause.** A course's token names no class, and only the links of the page's own lists add `&class=`.

**Fix.** The player takes the name from the download with that ID, or else from the course's lessons.

**Test.** "A course's link opens a recording by its ID alone" in `web/test/download-list.test.ts`.
