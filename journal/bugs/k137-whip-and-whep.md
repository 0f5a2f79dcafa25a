# K137: WHIP and WHEP stop with their gateway or event stream, and lose speech after a stall (open)

**Found by** a model-run review of the project's own records. It covers K28 and K58, and K128's doubled picture. None of the four is fixed.

## A gateway's death ends its sessions

No fix is possible in the gateway. The peer sends SRTP to one address, with keys from one DTLS handshake, and WHIP (RFC 9725) has no message from the server to the peer.
Only the peer can start an ICE restart or a new session. Another process could go on only if it had that address, the keys and every sequence number before their use,
which a dead machine cannot hand over. `TestWHIPOutlivesAnOfferWithoutMediaAndItsGateway` is expected to fail.

## A stalled `/events` connection freezes the video

The gateway has three choices while TCP delivers no event, and each breaks something:

| Choice | Breaks |
|---|---|
| Send the video | "Viewers see it no later than the media frame it was stamped with" |
| End the session, so that the player may reconnect | "Audio is never refused for video". WHEP does not oblige a player to reconnect, and at 35% loss TCP stalls for [up to 29 s](k28-whep-video-order.md) on a live path |
| Hold the video | Nothing in the brief: "Video may drop" |

Closing only the event stream does nothing, because the close travels on the stalled connection. So the video is held. A player avoids it with `?events=channel`, or with a new request for `/events`.
`TestFaultVideoResumesOrSessionEndsAfterEventConnectionLoss` is expected to fail.

## Speech after a stall of over 800 ms

A packet that is 950 ms late follows either a pause of the RTP clock, which needs a step of the capture clock, or a stall, which needs none. It must leave within 25 ms.
A backlog that drains at 1.1 times the rate catches up by 2.5 ms in that time, which is less than ordinary jitter. So no rule is right for both.

**Tried:** counting a fall of 5 ms, in place of 20 ms, as a catch-up. The table has the mean of lost frames in 20 simulated runs, without and with 15 ms of jitter.

| Stall | Rate of the backlog | Now | With 5 ms |
|---|---|---|---|
| 850 ms | 1.1 | 18, 18 | 0, 17 |
| 950 ms | 1.1 | 21, 21 | 5, 24 |
| 950 ms | 1.33 | 7, 19 | 2, 3 |
| 1.2 s | 1.1 | 28, 28 | 112, 42 |
| 4 s | 1.33 | 602, 203 | 602, 604 |

It moves the loss to longer stalls, and was dropped. Holding the surplus frames after a mistaken step would lose none, but would play the teacher over a second late, and behind the video,
for 20 times the stall. `TestLongBacklogLosesNoSpeech` is expected to fail.

## A picture twice at a change of layer

At 30 pictures a second, an upper layer that leads by 10 ms and one that trails by 23 ms [send the same headers at the same times](whip-simulcast-times.md), and the gateway decodes no picture.
Two further kinds of evidence do not decide it. Sender reports that an encoder derives from sending times, as pion's, repeat the arrival times. Later keyframes need not be of one picture,
because the gateway requests them for each layer. The viewer sees one picture for a further 33 ms. `TestRunningEncodersLayersThatLeaveHighestFirstHaveOneCaptureTime` is expected to fail.
