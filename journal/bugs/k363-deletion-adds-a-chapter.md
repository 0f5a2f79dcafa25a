# K363: Each deletion of a later page added a duplicate chapter

**Found by** an independent, model-run test of earlier fixes. It came from the fix of [K120](k120-pages-by-index.md).

**How it showed.** Three deletions of unshown pages behind page 2 gave four consecutive chapters "Page 2".

**Cause.** A recording's summary had a chapter at every deletion, in case it renumbered the shown page.

**Fix.** Only the deletion of a page that comes before the shown one starts a chapter. Dropping a chapter with its predecessor's number was rejected, because another page can have that number, and a quiz can lie between the duplicates.

**Test.** `TestOnlyADeletionThatRenumbersTheShownPageStartsAChapter`, which failed before the fix.
