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

**Failed attempt.** An independent, model-run test of that fix let a NAT forget the stream's connection, and the video froze for 37 s. With c96585d the gateway sent a keepalive
each second, and the library replaced a stream that was silent for 3 s. That gave 4.8 s if the NAT sent a reset, but 31 s if not, probably because Chromium reuses the dead HTTP/2 connection.
A second such test showed that TCP's backoff exceeds 3 s on ordinary links, and each new stream carries the whole page again. With 500 strokes at 700 kbit/s, a 3 s outage
froze the video for up to 15 s, and 35% loss for all 70 s of a run. It is reverted: the outage costs 4.3 s. The library cannot keep the old stream until the new one answers, because the gateway aborts it at the new request.

**Rejected,** by estimate. Acknowledgments from the page would add up to 30 HTTP requests a second for each viewer. A marker in the event stream for
each picture would let the page order them, but every stall of TCP would then freeze the video, also beside an idle board.

**The data channel.** Video depended on a connection that can fail alone, and that a proxy acknowledges. A page cannot force a new TCP connection, so no
timeout cures that. The library now takes the events on a data channel of the video's peer connection, and acknowledges them after its handler has run.
SCTP's own acknowledgments would not do: pion also counts those beyond a gap. `/events` stays open for the end and for a restarted gateway's refusal.

| Longest freeze in Chromium, one run each | TCP | Data channel |
|---|---|---|
| A firewall drops the TCP connection | all 42 s | none |
| An outage of 3 s | 4.3 s | 3.3 s |
| 35% loss | 29 s | 1.2 s |

Those runs limited SCTP's retransmission timeout to 1 s. Between two pion peers, with a round trip of 80 ms and 20% loss each way, 153 of 767 events then took over 1 s,
and 26 of 797 with 500 ms. But 500 ms made a page at 100 kbit/s 29% slower, and is below a satellite's round trip, so it is 700 ms. A minimum window of 12 KiB
loaded 0.8 MB at that loss in 12 s, and one of 6 KiB in 23 s.

An independent, model-run test found a regression: `/events` was aborted 3 s after the session's end, just when the channel gave up and queued the end there.
A page that was offline then missed its replacement, and replaced the newer session in turn. The stream's 3 s now start when its end is queued.

**Open.** Other players that read `/events` keep both defects: a reverse proxy acknowledges in their place, and their video waits for a stalled connection.
Ending such a session after a timeout would also end its sound in ordinary outages, since TCP's backoff makes 3 s into 6.

**Cost.** 5 ms of video delay. A change to a lower layer freezes the picture until that layer's next keyframe, up to 2 s.
While the teacher writes, video is later by a round trip and about 20 ms, and after a wait of over 1 s it resumes at a keyframe. Of about 100 pictures
during 10 s of writing, 89, 94 and 71 were shown at 5, 20 and 40% TCP loss, in one run without delay. Each stream with unacknowledged events polls 100 times a second.
The channel takes about 60 ms of CPU time a megabyte at both ends together, so a gateway sends large pages at 10 MiB/s for each core. The board needs the media path,
and an ended session keeps its peer connection for up to 3 s.

**Tests.** `TestViewerGetsEachPictureOnceAndNoneThatIsHidden`, `TestVideoWaitsForTheViewersEvents`, `TestFaultVideoWaitsForTheRetransmissionOfALostEvent`, `TestVideoTimestampsContinueAfterAClockStep`,
`internal/gateway/bridge/event_channel_test.go`, `web/test/watcher.test.ts`.
