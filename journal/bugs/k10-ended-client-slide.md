# An ended class's client removed a slide of the next class

**Found by** an independent, model-run test of the clients.

**How it showed.** After a name was used again, `RemoveSlide` of the earlier class's teacher succeeded, and removed the new class's slide.

**Cause.** The slide requests named the class only by its name.

**Fix.** Slide and exclusion requests take `?id=`, and the Go client sends it. In `PhaseEnded` it returns `ErrClassEnded`. That check
alone would miss a client that has not learned of the end.

**Cost.** None.

**Test.** `TestWritesReachTheRightClassOfAReusedName`.
