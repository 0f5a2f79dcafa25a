# K209, K216 and K217: An old screen after a rewind, reversed options, and rewinds beyond a class's video limit

**Found by** an independent, model-run test of the clients.

- **K209.** After a rewind, the live page showed the shared screen from before it for up to 20 s. The worker gave diverted pictures only to the player, and a relay sends a still picture once.
  The live decoder now gets a screen's frames too, which costs a second decoding in a rewind's last 12 s. Test: `web/test/rewind.test.ts`.
- **K216.** On a right-to-left page, a student's results showed `7 - 9` as `9 - 7`, because the option was isolated together with its translated letter. It is now isolated alone. Test: `web/test/own-results.test.ts`.
- **K217.** Rewinds and replays ignored `max_video_layer`. The gateway now applies it to each video file. Test: `TestVideoFilesKeepTheClassesLimit`.
