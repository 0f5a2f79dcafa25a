# K234: A survivor of three floor nodes does not resume after two more kinds of restart

An independent, model-run test of [K134](k134-floor-stops.md)'s fix found that no write succeeds, with a third node dead, in two cases. In 4a4d6b9f every such restart waits.

- The peer has once restarted while this node was cut off. Replicas that have caught up exchange no incarnations, so the peer can confirm none.
- The node restarts twice within half a second. The peer confirms only the incarnation between, which wrote nothing.

Both are open, and no fix was tried. `TestSurvivorOfThreeServesAfterAnIncarnationThatItsPeerCannotConfirm` is expected to fail for each.
