# Journal

One file for each key decision, with its options, numbers and failures. `experiments/` has the programs behind some of the numbers.

- [Bans, newest sessions and renewal](admission.md)
- [Attendance without a record per viewer and second](attendance.md)
- [Bandwidth estimator](bandwidth-estimator.md)
- [The baseline](baseline.md)
- [Carrying datagrams to and from a browser](browser-carrier.md)
- [Playing and publishing real media in a browser](browser-playout.md)
- [Getting a browser's video to the core](browser-video-upload.md)
- [How viewers are judged in bounded memory](checker-design.md)
- [Replacing lost cores](core-replacement.md)
- [The control plane at 1,000 nodes](control-plane-scale.md)
- [Real media for the demo teacher](demo-media.md)
- [Deployment, status and the soak](deployment.md)
- [Erasure code for video](erasure-code.md)
- [Failure detection and rerouting](failure-detection.md)
- [One scenario file for the simulator and for real processes](fault-injection.md)
- [Restarting a replica on any disk](floor-recovery.md)
- [Raft without I/O, with replayable elections](floor-replication.md)
- [Ordering requests, and refusing them truthfully](floor-request-order.md)
- [The hand-raise storm](hand-raise-storm.md)
- [Handoff and playout](handoff.md)
- [The late joiner's snapshot](late-joiner.md)
- [Link model](link-model.md)
- [The load generator](load-generator.md)
- [Control mesh](mesh.md)
- [Mutes and audience counts](mutes-and-audience.md)
- [Overload control](overload.md)
- [Comparing with MediaMTX and Janus](peer-benchmark.md)
- [Fewer sends between nodes](node-link-pacing.md)
- [Placement](placement.md)
- [The relay's hot path](relay-hot-path.md)
- [Closing a quiz fairly, and keeping its answer secret](quizzes.md)
- [Repair against a deadline](repair.md)
- [Screen share, and a still screen](screen-share.md)
- [Running one scenario on many machines](scale-out.md)
- [Simulator](simulator.md)
- [Storing and delivering slides](slides.md)
- [Stamping: the model against the code, and leases](stamping.md)
- [WHIP, WHEP and ICE-TCP](standard-endpoints.md)
- [The length of a viewer's tick](tick-length.md)
- [Tickets and the gateway's class list](tickets.md)
- [Transport: the send path, the event loop and handshakes](transport.md)
- [Video on full and lossy links](video-scheduling.md)
- [Wake-ups, and the collapse under overload](wake-ups.md)
- [Warm standby against cold reconnect](warm-standby.md)
