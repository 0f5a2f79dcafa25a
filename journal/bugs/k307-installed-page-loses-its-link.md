# K307: The installed page lost its link, or opened another student's

**Found by** an independent, model-run test of the clients, which installed the page in Chromium.

**Symptom.** After a few launches the icon opened "This link is incomplete". After another student's visit in that browser, it opened their link.

**Cause.** A browser updates an installed page from any manifest with the same ID, and the default ID omits the fragment. The HTML named a static manifest, which the browser sometimes read before the script had replaced it.

**Fix.** The HTML names no manifest, and gateways serve none. The page adds one whose ID holds its fragment.

**Test.** "has one manifest for each link" in `web/test/translation.test.ts`, which failed before the change. "is installable" now waits for the page's script. The finder's two cases pass with the new ID. No phone was tried.
