# A class's state at 250,000 students

## Problem

One type, `classState`, had 135 methods and one record for each member. Lowering 200,000 hands took quadratic time, and a snapshot
encoded every member on the goroutine that applies entries. `BenchmarkLargeClass` in `internal/floor` then showed a third cost that no
load test had: the check for absent hands stopped the shard for 157 ms every 10 s.

## Design

Each component keeps its own data about members in a `roster.Column`, in copy-on-write pages of 256. Freezing a class copies one
version number for each page. The first later change of a page copies that page, and the first change of a value clones its slices.

The bytes of a snapshot did not change. A columnar format would have saved the sort below, but the checksums of the released logs in
`testdata` cover the encoded parts, and they are the best evidence that the split kept every rule. They passed unchanged. The old and the
new code also gave equal results, reports and snapshots on 200 random logs of 3,000 entries. For that comparison the old code dropped
the trailing empty answers that a canceled quiz leaves, which the new code does not store.

## Each change by itself

Measured on three CPUs of a shared AMD EPYC, with the old and the new code alternating three times. The figures are milliseconds on the
shard's goroutine: the median, and the worst run in parentheses. The old code had its limit of members raised.

| Step | Change | Old, 25,000 | Old, 250,000 | New, 25,000 | New, 250,000 | New, 1,000,000 |
|---|---|---|---|---|---|---|
| Every student lowers the hand | The queue is in blocks of 512 | 122 | 13,000 (13,200) | 49 | 582 (587) | 2,480 |
| Snapshot | A frozen view | 33 | 461 (605) | 0.35 | 0.12 (0.17) | 0.12 |
| Check for absent hands | Only students whose visit has ended, or whose node is overdue | 10.5 | 157 (173) | 0.19 | 0.21 (0.26) | 0.27 |
| Reveal of a quiz | Visits are indexed by recorder | 0.8 | 6.7 (7.5) | 0.04 | 0.08 (0.09) | 0.08 |
| First page of the report | The same index | 1.3 | 6.2 (6.7) | 0.49 | 0.39 (0.40) | 0.33 |
| Cancellation of a quiz | One column for each quiz | 0.38 | 3.4 (3.8) | 0.06 | 0.09 (0.10) | 0.10 |
| Lowering all hands, as the end does | The column is dropped | 0.19 | 2.0 (2.7) | 0.06 | 0.10 (0.11) | 0.11 |
| Every student raises the hand | | 49 | 568 (589) | 63 | 707 (752) | 3,220 |
| Every student answers | | 56 | 545 (547) | 52 | 657 (688) | 3,670 |
| Heap, in MB | | 11.8 | 125 | 9.7 | 103 | 412 |

The last two steps are the price: a request touches several columns, and so takes a fifth to a quarter longer in a large class.

A search without a match took 57 ms at 250,000. It now examines 2,000 students on the shard's goroutine, and the rest on a frozen view.

Reusing the encoded pages cuts the other goroutine's work for a snapshot of 250,000 from 324 ms to 79 ms. What remains is the sort into
the stored order, and one copy. The encoded pages are included in the heap above. The part, of 19 MB, is still written whole.

A gateway now reads 32 pages of the attendance report at a time. With 70 ms between regions, `make bench-floor` measured 3.4 to 3.7 s for
250,000 students in six runs. Reading one page at a time, at two round trips each, would take 35 s (extrapolated).

## Roofline

A request takes about 2.8 µs, so one shard applies about 350,000 a second. In the profile, 41% is the lookup of the author and the
comparison of the name, which are cache misses, and 26% is the decoding of CBOR. A storm of 250,000 requests in 5 s thus uses a seventh of the
shard's goroutine, and nothing more was tried.

## What still grows

A silent relay's students are examined at each check and reveal. While a reveal waits for the relays' reports, each attempt reads one
byte for each of their students, until it finds one without an answer.
