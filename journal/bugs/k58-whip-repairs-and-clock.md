# K58: WHIP ignored repairs and lost speech, and a NAT rebinding ended sessions

Found by independent, model-run tests of the connectors, and of the code against its libraries' source.

| Symptom | Cause | Fix |
|---|---|---|
| 1% loss left 50 of 500 frames | pion's replay window is 64 packets, and its NACK window 512 | Both are 2,048 |
| At 4 frames a second, RTX repaired nothing | A blocked read does not see the RTX queue | The reader polls while a gap is open |
| One packet of an unknown payload type ended the session | Every read error was final | It counts as padding |
| A new source port ended the session | The lite agent stayed on the nominated pair | It moves to an authenticated check's address once that pair is silent |
| After a pause of the RTP clock, a second of speech was lost | The capture clock stepped a window late | Packets that are 400 ms late wait 100 ms for the step |
| A stall of 600 ms whose backlog drained at twice the rate lost 400 ms of speech | The previous row's fix took it for a pause | The 100 ms restart while the lateness falls. At first that included the fall within one burst, which lost 120 ms after a pause. A backlog that drains at under 1.2 times the rate still counts as a pause |
| 300 ms of extra delay made 17 frames due at once | The clock stepped after 1 s, and back at once | A step below 400 ms needs 5 s. After a step back, frames stay 19 ms apart |

A step at the first late packet would be simpler, but the backlog of a stalled network looks the same for one packet, and most of it
would be lost. After a delay that lasts over 5 s, up to that delay less 80 ms of speech is dropped, because cores refuse early frames.

**Open.** A session's DTLS and SRTP state lives in one gateway's process, and its peer knows only that address. WHIP and WHEP have no message
that moves a peer, so a gateway's death ends the session. The page connects again; an encoder must do so itself.

An offer also replaced the teacher, and started a scheduled class, before its media had connected. The gateway now joins after the connection.

**Cost.** After a rebinding, media is lost until the peer's next check: about 1 s with pion, measured once.

**Tests.** `internal/gateway/bridge/publisher_test.go`, `TestSessionFollowsANATRebinding`, `TestWHIPOutlivesAnOfferWithoutMediaAndItsGateway`.

An independent, model-run test also lost 16 to 19 frames of a backlog that drained at 1.5 times the rate in bursts of 60 ms, as before these fixes.
The wrong premise was that a packet 400 ms late misses its playout, so that 100 ms had to decide. Viewers play up to 975 ms late. Packets up to 800 ms late now leave at once,
and the clock steps only after 600 ms without a catch-up. On real processes, stalls of 600 and 780 ms that drained at 1.1 to 1.5 times the rate, in bursts of up to 120 ms,
lost nothing, nor did pauses of 440 to 780 ms (`TestSlowlyDrainingBacklogLosesNoSpeech`). The cost is that after such a pause, 600 ms of speech have less time for repairs.
Beyond 800 ms the choice remains: waiting longer loses a pause's speech, and holding a mistaken backlog delays it beyond a second.
