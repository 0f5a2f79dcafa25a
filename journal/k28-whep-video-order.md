# K28: WHEP sent video before earlier strokes, and repeated pictures

Found by two independent, model-run tests of the connectors: 21 s of video beside an empty board, and 109 repeated pictures in 40 s of layer changes.
The feed ignored `OnVideo`'s `display`. Its video also bypassed the queue in which events are encoded.

A player shows all that it decodes, so a hidden frame now waits until the client displays one as new, behind the events. Dropping hidden frames
would be simpler, but each late frame would then freeze the picture until a keyframe. A higher layer starts with a picture that the lower one has too, so each frame
waits 5 ms for such a keyframe. Each viewer's frames also wait until its earlier events are written, and the page shows none before its board.
The first fix tolerated an event backlog of 200 ms, and held up to 56 frames of the camera, so a burst of 46 overtook a large page. It now holds 10.
Of two keyframes of one picture it took the other layer's, which ends there after a short dip; random faults showed a freeze of 2 s. It now takes the layer that was absent for longest.

**Open.** Events travel by TCP and video by RTP, and neither a stock player nor `EventSource` acknowledges anything. An event that the network delays can still follow its video.

**Cost.** 5 ms of video delay. A change to a lower layer freezes the picture until that layer's next keyframe, up to 2 s.

**Tests.** `TestViewerGetsEachPictureOnceAndNoneThatIsHidden`, `TestVideoWaitsForTheViewersEvents`, `TestVideoTimestampsContinueAfterAClockStep`.
