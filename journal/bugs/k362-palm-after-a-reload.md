# K362: After a reload, a resting palm erased writing

**Found by** an independent, model-run test of earlier fixes, with Chromium's emulated stylus and touch. The fix of [K127](k127-pages-lose-state.md) was incomplete.

**How it showed.** The teacher wrote with a stylus, reloaded, tapped Eraser, and rested and lifted a palm before the stylus touched. The class kept 1 of 3 strokes. With Pen, the palm would draw.

**Cause.** The page knew only in memory that a stylus was in use.

**Fix.** That state is a record of `ClassStorage`. A record for the whole browser was rejected, because a finger would then draw nothing in a later class without a stylus.

**Test.** "A palm leaves no mark" in `web/test/devices.test.ts`, which failed before the fix.

**Limits.** The state starts anew in each class, after a restore, and at each load in a browser that refuses storage. No real tablet was tested.
