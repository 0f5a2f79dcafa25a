# Slides freeze the video on a link that just carries it (open)

**Found by** an independent, model-run check of clients' records: at 760 kbit/s without loss, with a new slide every 8 s, the video was frozen for over 10% of the time.

**Cause.** A shown slide that was not prefetched takes half of the video's budget, and the choice of the layer ignores that.

**Failed attempt.** A quarter ends the freeze, but narrow links then wait over 15 s for the slide, which fails two other tests.

**Test.** `TestSlidesFreezeNoVideoOnALinkThatJustCarriesIt` is the expected failure.
