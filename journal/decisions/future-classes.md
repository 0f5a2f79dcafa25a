# A future class costs nothing

## Problem

Importing a term's 2,400 classes took 94 s. A gateway created one class at a time, wrote an event to its shard, and read the whole
directory again. The cores then hosted each class to stamp that event. Each class kept the cores of that day, and every restart of a core
until the lesson marked its attendance as incomplete.

## Options

| Option | Result |
|---|---|
| Provisional cores, replaced shortly before the start | Not built. Any class could start without a quorum. But every scheduled class would pass through the replacement of cores, which gateways repeat to all nodes, and which makes viewers search the former cores |
| No cores until an hour before the start, or the first use | Chosen. A class cannot start if floor control has been down for that whole hour |
| Choosing the shard at the placement too | Not built. An end that races with the placement could reach the wrong shard |

The placement also moves the origin of the class clock. The attendance counts the time from that origin to the shard's first entry as a
gap, so the time of creation would mark every such class as incomplete. After a rollback of the directory the origin stays, because the
rollback may have dropped a placement and a lesson.

## Result

`BenchmarkTimetableImport` in `cmd/classroom` takes 0.8 to 1.3 s, measured four times with 13 processes on three CPUs. The directory also indexes its
running classes by folded name now, because each creation folded the names of all others.

A gateway still gets the whole list, with the future classes, whenever any record changes.
