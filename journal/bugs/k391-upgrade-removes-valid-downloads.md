# K391: The upgrade removes some valid downloads of 4a4d6b9f (open)

**Found** by an independent, model-run test of the download fixes, on real processes with Chromium.

**How it showed.** After `student erase` of somebody who had only watched the replay, that class's downloads by 4a4d6b9f were removed. So was a teacher's download of an unpublished recording.

**Cause.** Those manifests lack `erased_name_count`, so the gateway revokes them if `HiddenUsers` has anybody, which includes viewers. They also lack `is_staff`, so the page asks as a student.

**Not fixed,** and no fix was tried. 4a4d6b9f also put a student who only asked a question in `HiddenUsers` alone, so ignoring that list would keep an erased name. The stored `revision` could show that a download follows the erasure, but a restore can lower it. The link's role says nothing about the downloads of other people or classes. Any of these changes could keep a revoked download, and needs an independent test.

**Tests.** `TestDownloadOfAnEarlierReleaseSurvivesTheErasureOfAViewer`, and a case of `web/test/download-check.test.ts`. Both are expected failures.
