#!/usr/bin/env python3
"""Run one point of the plot in decisions/overload-controller.md, or summarize a report.

  overload-goodput.py run VIEWER_COUNT SEED     two relays of 0.2 CPUs, which give video to 800; needs root
  overload-goodput.py summarize REPORT START END
"""
import json, subprocess, sys, tempfile

FRAME_RATE = 50
LINKS = ("clean", "fair", "poor", "bad")
SCENARIO = """
seed: {seed}
duration: 46s
cluster: {{regions: [west], floors: 1, cores: 1, relays_per_region: 2, node_cpus: {{relay: 1}}, cpu_quota: {{relay: 0.2}}}}
classes:
  - {{name: physics, viewers: {viewer_count}, joins: [{{at: 2s, over: 24s, share: 1}}], stage: {{start: 4s, interval: 3s, stay: 6s..9s}}}}
  - {{name: poetry, viewers: 40, joins: [{{at: 1s, over: 1s, share: 1}}], stage: {{interval: 0s}}}}
checks: {{surges: [{{name: overload, at: 2s, until: 46s, classes: [physics], overload: true}}]}}
"""


def count_frames(report, start, end, links=LINKS):
    """Return the numbers of the teacher's frames that were on time and that were expected in [start, end)."""
    points = [point for series in report["series"] if series.get("link") in links for point in series["points"] if start <= point["second"] < end]
    return sum(point["frame_count"] * point["on_time_percent"] / 100 for point in points), sum(point["frame_count"] for point in points)


def summarize_report(path, start, end):
    report = json.load(open(path))
    count_listeners = lambda first, last: round(count_frames(report, first, last)[0] / FRAME_RATE / (last - first))
    shares = [100 * on_time / max(expected, 1) for on_time, expected in (count_frames(report, start, end, (link,)) for link in LINKS)]
    health = (report.get("processes") or {}).get("generator_health", {"late_timer_count": 0, "timer_count": 1})
    lost_count = sum(row["value"] for row in report["checks"] + report["reported"]
                     if row["metric"] in ("lost_events", "overdue_events") and row["scope"].startswith("all classes") and not row.get("window"))
    print(f"listeners={count_listeners(start, end)} by_link={'/'.join(f'{share:.2f}' for share in shares)} missing_events={lost_count:.0f}"
          f" late_timers={100 * health['late_timer_count'] / health['timer_count']:.2f}%",
          "every_4s=" + ",".join(str(count_listeners(second, second + 4)) for second in range(max(start - 16, 0), end - 3, 4)))


def run_point(viewer_count, seed):
    with tempfile.TemporaryDirectory() as directory:
        with open(f"{directory}/scenario.yaml", "w") as file:
            file.write(SCENARIO.format(seed=seed, viewer_count=viewer_count - 40))
        subprocess.run(["bin/classroom-bench", "run", file.name, "--report", f"{directory}/report.json"], capture_output=True)
        print(f"viewers={viewer_count} seed={seed}", end=" ")
        summarize_report(f"{directory}/report.json", 30, 44)


if sys.argv[1] == "run":
    run_point(int(sys.argv[2]), int(sys.argv[3]))
else:
    summarize_report(sys.argv[2], int(sys.argv[3]), int(sys.argv[4]))
