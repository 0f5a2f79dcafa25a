# K123: Exports lost or changed captions, drifted, turned slides gray, or failed

**Found by** independent, model-run tests of recordings, of users' files and of plain use.

| How it showed | Cause | Fix |
|---|---|---|
| A `STYLE` block, or a space on an empty line, dropped every caption. Braces and character references changed | ffmpeg parsed the file by other rules than the browser, and converted it through ASS | Package `captions` parses it by WebVTT's algorithm. The export writes the timed text track, and ffmpeg copies it. An upload is refused if a browser would drop a part |
| Captions after a pause of 36 minutes came 36 minutes early | A time base of 1 µs overflowed | The track counts milliseconds |
| Audio in packets of 60 ms drifted | The export counted 20 ms a frame, and the Ogg writer each packet's duration | Both count the packet's |
| 100 dropouts during a screen share failed the export | Each began a new term of one sum, which ffmpeg limits | A share lasts through a dropout. The expression is a binary search, over at most 300 spans |
| White WebP slides were gray | Another decoder than the PDFs' | `slideimage.Decode` |

A screen that is shared without a microphone was missing too, by reading. Its pictures now start a span. `TestScreenWithoutAMicrophoneIsExported` covers that.

**Options.** Generating SubRip for ffmpeg was rejected, because that also passes through ASS, where braces are markup.

**Tests.** `internal/export/export_test.go`, whose four tests failed before the fix, and the seeded and fuzz tests of package `captions`.
