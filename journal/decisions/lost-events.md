# Events that never arrived after a failover

## Problem

`lost_events` failed in two full-size runs whose load generator was late. The row also counts what a viewer still lacks 2 s before the end, so the first guess was
that those viewers were merely slow.

## Trace

Running the whole scenario on two CPUs showed nothing, because the generator then fell 10 s behind. Stopping the generator for 50 to 450 ms about once a second did:
with 900 viewers of `relay-loss.yaml`, 67 lacked events 7 s after the last stop. Most of them had a steady primary, fresh heartbeats, a capacity estimate of
exactly 200 kbit/s, and had received no event since their failover.

That is the capacity at which a relay paces a new path until its probes have measured it. Old events and board pages wait for that measurement. Only the choice of
video sent the next probe, so the measurement never ended if video stopped within its second. An overload stops video at both ends: the relay sheds it, and a client
that misses audio gives it up. New events were sent, but the client held them behind the missing old ones. Its board and stage then stood still until it asked for video again.

The code is the same in `0daae61`, so this was no regression. The client's new video limit made it more likely.

## Change

The session itself continues a measurement that has begun. `TestBoardLoadsIfVideoStopsDuringPathMeasurement` shows the fault without any overload: a student on a lossy link
turns on the data saver just after joining. In a repeat of the run with the stopped generator, no viewer lacked an event.

A simulated cold reconnect showed a second cause. A student who left the stage while every relay was full kept the silent core as the primary, and so was never told to wait.
Such a student now waits at a relay like any other.

## Late at the end of a run

A run of 100,000 viewers on saturated machines then failed the row for 293 of 64 million events. Those generators lagged by over a second until the end. The row could not tell a lost
event from a late one, because every client closed when the scenario ended, and yet it failed the run regardless of lag.

On real processes, clients now stay connected for a *drain* of a tenth of the scenario, at most 10 s, in which nobody publishes or requests anything. The same events fail as before.
Those that the client applies in the drain, without a gap, fail `overdue_events`, and the others `lost_events`. Both rows are enforced in every run, so no run passes that failed before.
Only the first lets a late generator make the run inconclusive.

With 400 viewers whose generator was stopped for 0.3 to 1.4 s again and again until the end, 255 of 140,000 events were missing at the end, all on lossy links. All 255 arrived in the
drain (measured, one run). Excusing the time of the lag was rejected, because lag would then improve a figure. A client that leaves before the end has no drain, and neither has the simulator.
