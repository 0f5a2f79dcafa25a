# K344: An embedding site's `mute` missed the sound of a rewind

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** During a rewind, `mute` and the media notification's pause reported success, and the sound went on. The WHEP page refused `mute`.

**Cause.** The mute was private to the media session, and set only the live session's gain. A rewind and the WHEP page play through media elements.

**Fix.** The room holds the mute, and both pages offer it through `offerOutputMute`. A rewind's elements, with those of its speakers, and the WHEP page's elements follow it.

**Cost.** None.

**Test.** "is muted by the media notification" in `rewind.test.ts`, and "mutes the WHEP page" in `embedding.test.ts`. Both fail without the fix. The finder's script, which records the browser's output, measures silence.
