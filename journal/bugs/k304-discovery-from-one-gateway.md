# K304: The Prometheus example paged for a lost quorum while one gateway was down

**Found by** an independent, model-run review of `deploy/`, and then shown with Prometheus 2.42 and a stand-in for the nodes.

**How it showed.** A Prometheus that started while its one discovery URL was dead had no target, and `ClassroomNoQuorum` fired.

**Fix.** The example has two URLs. In the same run it had the target and no alert with either one or both alive, and scraped no target twice.

**Test.** `TestPrometheusDiscoversItsTargetsFromSeveralNodes` checks only the example's text. It fails with the earlier file, and with two URLs of one host.
