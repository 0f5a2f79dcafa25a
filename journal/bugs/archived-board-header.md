# Replicas archived different bytes for one board

**Found by** a model-run comparison of the replicas' stores. The strokes were equal, and the headers were not.

**Cause.** The header came from the head state, which applies events before they have stamps. Only a replica that had restored the class from a part had stamps there.
No decision reads them, but they change the header's length. By the code, a transfer that stops within a file of over 1 MiB could then leave chunks of two
replicas that do not fit together. That was not reproduced.

**Fix.** The header derives from the final state and the unstamped events, which all replicas share.

**Cost.** A rule of format 6. Earlier archives keep their bytes.

**Test.** `TestRestartedReplicaArchivesTheSameBytes`.
