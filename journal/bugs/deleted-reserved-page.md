# A slide could be uploaded to a deleted page

**Found by** an independent, model-run reading of the pages.

**Cause.** After New page during an upload, the pages that the upload has reserved look blank. If the teacher deleted one, its slide was in neither the board nor the PDF.

**Fix.** Delete page is disabled there until the slide has arrived or the upload has ended.

**Cost.** None. **Test.** `web/test/slide-upload.test.ts`.
