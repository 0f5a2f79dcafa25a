# K300: A student was missing from a complete attendance report if a relay had several workers

**Found by** an independent, model-run test of [K274's fix](k272-refused-reports.md) on real processes, with `worker_count: 8` and that bug's replacement of the ticket key.

**Cause.** A report under the new route marked only the refused visits of its own worker, but floor control takes it for the whole relay. A worker also forgot such visits after ten minutes.

**Fix.** A relay's workers share one list of the periods with refused visits. Each report under another route of the class has them as a gap, until they are accepted.

**Cost.** One mutex for each report. The list keeps the last 4,096 periods until the relay stops.

**Test.** `TestReportOfAnotherWorkerMarksTheRefusedVisitsOfAnotherRoute`.
