# K47: uploads and downloads hung over HTTPS, and a slow upload failed

Found by independent, model-run tests of the clients and of the code against its libraries' source.

| Symptom | Cause | Fix |
|---|---|---|
| Concurrent uploads got 408 | Waiting uploads filled the HTTP/2 connection's window | The window exceeds those of all 30 streams together |
| Two stalled downloads blocked a class's reports | A stream's write deadline only queues a reset | `WriteByteTimeout` closes the connection |
| 3.7 MiB at 256 kbit/s got 408 | An undocumented 90 s covered the whole request | The body has only its documented pace, and each later step its own timeout |

Turning HTTP/2 off would have mended the first two, and given a page six handshakes in place of one.

**Cost.** One HTTP/2 upload moves at most 128 KiB in each round trip. A slow upload holds its memory for longer: three classes that each trickle
two files of 25 MiB make other files over 1 MiB wait.

**Tests.** `internal/gateway/http2_test.go`, in virtual time.
