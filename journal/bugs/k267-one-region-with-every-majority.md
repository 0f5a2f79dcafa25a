# K267: `init --floor-nodes` gave one region a majority of every group

An independent, model-run test of the core ran `init --floor-nodes 6` with 8, 1 and 1 machines in three regions. Each group had three of its five replicas in the first, whose loss would have stopped every class's writes.

**Cause.** Only the default count of floor nodes avoided that. The groups always took up to five nodes. Four nodes in three regions had the same fault.

**Fix.** With three or more regions, groups have three replicas if more would let one region's loss take the majority.

**Cost.** Such a group survives one failed node, and not two.

**Test.** `TestEveryGroupSurvivesTheLossOfOneOfThreeOrMoreRegions`.
