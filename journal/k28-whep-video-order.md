# K28: WHEP sent video before earlier strokes, and repeated pictures

Found by two independent, model-run tests of the connectors: 21 s of video beside an empty board, and 109 repeated pictures in 40 s of layer changes.
The feed ignored `OnVideo`'s `display`. Its video also bypassed the queue in which events are encoded.

A player shows all that it decodes, so a hidden frame now waits until the client displays one as new, behind the events. Dropping hidden frames
would be simpler, but each late frame would then freeze the picture until a keyframe. A higher layer starts with a picture that the lower one has too, so each frame
waits 5 ms for such a keyframe. Each viewer's frames also wait until its earlier events are written, and the page shows none before its board.
The first fix tolerated an event backlog of 200 ms, and held up to 56 frames of the camera, so a burst of 46 overtook a large page. It now holds 10.
Of two keyframes of one picture it took the other layer's, which ends there after a short dip; random faults showed a freeze of 2 s. It now takes the layer that was absent for longest.

An event that the network delayed after it was written still followed its video. A frame now waits until the viewer's kernel has acknowledged the events,
by `SIOCOUTQ` and `TCP_INFO`, which works for stock players too. With Chromium's HTTP downlink cut for 3 s, 15 pictures preceded a page turn, and now none.
The library reports the page as loading while its event stream reconnects, and the page then hides the video.

**Failed attempt.** An independent, model-run test of that fix let a NAT forget the stream's connection, and the video froze for 37 s. With c96585d the gateway sent a keepalive
each second, and the library replaced a stream that was silent for 3 s. That gave 4.8 s if the NAT sent a reset, but 31 s if not, probably because Chromium reuses the dead HTTP/2 connection.
A second such test showed that TCP's backoff exceeds 3 s on ordinary links, and each new stream carries the whole page again. With 500 strokes at 700 kbit/s, a 3 s outage
froze the video for up to 15 s, and 35% loss for all 70 s of a run. It is reverted: the outage costs 4.3 s. The library cannot keep the old stream until the new one answers, because the gateway aborts it at the new request.

**Rejected,** by estimate. Acknowledgments from the page would add up to 30 HTTP requests a second for each viewer. A marker in the event stream for
each picture would let the page order them, but every stall of TCP would then freeze the video, also beside an idle board.

**Open.** A reverse proxy acknowledges the events in the viewer's place, and other systems than Linux are not asked. Only those two designs would cover that.
The wait for acknowledgments has no limit of its own (`TestFaultVideoResumesOrSessionEndsAfterEventConnectionLoss`). Behind a firewall that drops the connection without a reset, video was frozen for all 42 s of a run.
At 35% loss, one run of 70 s had a freeze of 29 s on a single stream. A stream that resumes by `Last-Event-ID`, on a new connection, would make a replacement cheap.

**Cost.** 5 ms of video delay. A change to a lower layer freezes the picture until that layer's next keyframe, up to 2 s.
While the teacher writes, video is later by a round trip and about 20 ms, and after a wait of over 1 s it resumes at a keyframe. Of about 100 pictures
during 10 s of writing, 89, 94 and 71 were shown at 5, 20 and 40% TCP loss, in one run without delay. Each stream with unacknowledged events polls 100 times a second.

**Tests.** `TestViewerGetsEachPictureOnceAndNoneThatIsHidden`, `TestVideoWaitsForTheViewersEvents`, `TestFaultVideoWaitsForTheRetransmissionOfALostEvent`, `TestVideoTimestampsContinueAfterAClockStep`.
