# With WHIP simulcast, viewers showed pictures twice

Found by an independent, model-run test of the connectors: 17 repeats in 40 s, with layers that left the encoder 10 ms apart. Each layer's capture
times followed its own arrivals, so a picture's second layer seemed newer than its first.

An upper layer now subtracts its lag behind the lowest, and takes the exact time of the same picture in another layer. The nearest picture would be
the wrong one beyond half a frame interval, so the lag is the shortest above -4 ms. Sender reports would not help with pion, which derives them from sending times.

At 30 pictures a second, a lead of 10 ms and a lag of 23 ms give the same packet headers at the same times, except at the start. If both layers' first packets
are keyframes, and the upper one's is up to 25 ms earlier, that now counts as a lead. Without the keyframes it could be a session that began between two layers of one picture.

**Open.** Otherwise, layers with different RTP offsets, of which an upper one leads by more than 4 ms or trails by a whole frame, are matched one picture off. Only the pictures'
content, or sender reports from an encoder that derives them from capture times, tell them apart. Neither was tried.

**Cost.** None. **Test.** `TestSimulcastLayersOfAPictureHaveOneCaptureTime`.
