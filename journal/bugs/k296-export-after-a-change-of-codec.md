# K296: After a change of codec, an export showed an old picture for 4 s

**Found by** an independent, model-run test of exports, in one run, and then shown by a test.

**Cause.** Each codec's pictures are a layer of their own, VP8 lies above H.264, and a picture stays for 4 s unless its own layer has a newer one.

**Fix.** A picture also ends the last one of the same camera or screen in the other codec.

**Test.** `TestPictureEndsAtTheNextOneInAnotherCodec`.
