# K315: After a forward step and its correction, `first_joined` was in the future

**Found by** an independent, model-run test of [K286's fix](k286-dates-after-two-steps.md) on real processes. A student joined while the floor nodes' clocks were 10 minutes ahead, and left after their correction.

**Cause.** A period whose dates agree with the class's creation keeps them. Its predecessor kept its later ones too, so the dates ran backward.

**Fix.** Such a predecessor now ends when the next period starts.

**Test.** `TestDatesKeepTheirDistancesThroughStepsBack`.
