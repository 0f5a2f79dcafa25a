#!/usr/bin/env python3
"""Runs a scenario on one machine, and prints its latency quantiles and each role's use of time. It needs perf, and root.

Usage, in the repository's root: profile-evening.py OUTPUT_DIRECTORY SCENARIO VIEWER_COUNT RELAYS_PER_REGION SEED
"""
import collections
import datetime
import gzip
import json
import pathlib
import re
import subprocess
import sys
import time

BENCH = "bin/classroom-bench"
MACHINE = "127.0.0.1,gateway+floor+core+relay+recorder+teachers+viewers"
# The start and the end of each phase of scenarios/peak-evening.yaml, in seconds.
PHASES = {"joins": (1, 31), "storms": (35, 42), "faults": (42, 98)}
PROFILE_HERTZ = 29
STATE_SAMPLE_SECONDS = 0.1
# A stack belongs to the first activity whose pattern matches one of its frames.
ACTIVITIES = {
    "send": r"sys_send|sock_write_iter",
    "receive": r"sys_recv|sock_read_iter",
    "file": r"fsync|fdatasync|vfs_write|vfs_read|sys_openat|sys_rename|sys_unlink",
    "cipher": r"aes/gcm",
    "public key": r"nistec|edwards25519|ecdh|mlkem",
    "collector": r"runtime\.gcBgMarkWorker|runtime\.gcAssistAlloc|runtime\.bgsweep",
    "wake-up": r"runtime\.findRunnable|runtime\.sysmon|futex|epoll|ppoll|nanosleep",
}
METRICS = ["Join", "JoinRequest", "HandAnswer", "EventAnswer", "Delay", "CleanStageDelay", "StageDelay", "NarrowStageDelay",
           "VideoBack", "HeardAgain", "VideoResumed", "AnswersResumed", "WritesResumed"]


def list_processes(parent_id):
    """Returns the role and the name of each child, by process ID. The parent runs the proxies between regions."""
    processes = {parent_id: ("proxy", "proxy")}
    for children in pathlib.Path(f"/proc/{parent_id}/task").glob("*/children"):
        for child in children.read_text().split():
            arguments = pathlib.Path(f"/proc/{child}/cmdline").read_text().split("\0")
            processes[int(child)] = (arguments[1], arguments[2] if arguments[1] != "generate" else f"generator-{child}")
    return processes


def read_thread_files(process_id, name):
    try:
        return [path.read_text() for path in pathlib.Path(f"/proc/{process_id}/task").glob(f"*/{name}")]
    except OSError:
        return []  # The scenario has killed the process.


def read_scheduler_seconds(process_id):
    """Returns the time on a CPU and the time in a run queue, summed over the threads."""
    rows = [text.split() for text in read_thread_files(process_id, "schedstat")]
    return [sum(int(row[column]) for row in rows) / 1e9 for column in (0, 1)]


def sample_processes(processes, origin):
    """Returns the scheduler's totals for each second, and the samples in which a process waited for a disk."""
    totals, disk_samples = {}, collections.defaultdict(list)
    while (second := int(time.time() - origin)) <= PHASES["faults"][1]:
        if second not in totals:
            totals[second] = {process_id: read_scheduler_seconds(process_id) for process_id in processes}
        for process_id, (role, _) in processes.items():
            if role in ("floor", "recorder") and (states := read_thread_files(process_id, "stat")):
                disk_samples[role].append(any(") D " in state for state in states))
        time.sleep(STATE_SAMPLE_SECONDS)
    return totals, disk_samples


def print_phases(processes, totals):
    for phase, bounds in PHASES.items():
        start, end = (min(totals, key=lambda second: abs(second - bound)) for bound in bounds)
        rates = collections.defaultdict(list)
        for process_id, (role, _) in processes.items():
            # The totals of a process fall when it is killed.
            last = max((second for second in totals if start <= second <= end), key=lambda second: totals[second][process_id][0])
            if last > start:
                rates[role].append([(after - before) / (last - start)
                                    for before, after in zip(totals[start][process_id], totals[last][process_id])])
        for role, rows in sorted(rates.items()):
            running = sorted(row[0] for row in rows)
            print(f"{phase} {role}: {len(rows)} processes, {sum(running):.2f} CPUs running, {sum(row[1] for row in rows):.2f} queued; "
                  f"each p50 {running[len(rows) // 2]:.2f}, p90 {running[len(rows) * 9 // 10]:.2f}, max {running[-1]:.2f}")


def print_activities(processes, profile):
    stacks = subprocess.run(["perf", "script", "-i", profile, "-F", "pid,ip,sym"], capture_output=True, text=True, check=True).stdout
    counts = collections.defaultdict(collections.Counter)
    for stack in stacks.strip().split("\n\n"):
        if process := processes.get(int(stack.split()[0])):
            counts[process[0]][next((name for name, pattern in ACTIVITIES.items() if re.search(pattern, stack)), "logic")] += 1
    for role, activities in sorted(counts.items()):
        total = sum(activities.values())
        print(f"{role}: {total / PROFILE_HERTZ:.0f} CPU seconds;",
              ", ".join(f"{name} {100 * count / total:.0f}%" for name, count in activities.most_common()))


def print_quantiles(summary):
    source = pathlib.Path("internal/harness/check/metric.go").read_text()
    names = re.findall(r"^\tmetric(\w+)", source[source.index("const ("):source.index("\tmetricCount\n")], re.MULTILINE)
    for name in METRICS:
        histograms = collections.defaultdict(collections.Counter)
        for group in summary["result"]["summary"]["groups"]:
            scope, durations = group["scope"], group["measures"][names.index(name)].get("durations", {})
            key = (scope.get("window", ""), scope.get("cohort", ""), "clean" if scope.get("link", "clean") == "clean" else "lossy")
            histograms[key].update(dict(enumerate(durations.get("counts", []))) | {float("inf"): durations.get("overflow", 0)})
        for key, histogram in sorted(histograms.items()):
            if total := sum(histogram.values()):
                quantiles, seen = {}, 0
                for milliseconds in sorted(histogram):
                    seen += histogram[milliseconds]
                    for quantile in (0.5, 0.9, 0.99, 1):
                        if seen >= quantile * total:
                            quantiles.setdefault(quantile, milliseconds)
                print(name, *filter(None, key), f"n={total} p50/p90/p99/max ms:", *quantiles.values())


def profile_scenario(output_directory, scenario, viewer_count, relay_count, seed):
    output = pathlib.Path(output_directory)
    output.mkdir(parents=True)
    flags = ["--viewers", viewer_count, "--relays-per-region", relay_count, "--seed", seed]
    subprocess.run([BENCH, "prepare", scenario, output / "prepared", *flags], check=True)
    run = subprocess.Popen([BENCH, "share", scenario, *flags, "--prepared", output / "prepared", "--index", "0", "--summary",
                            output / "summary.json.gz", "--output-directory", output / "nodes", MACHINE],
                           stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    origin = next(match[1] for line in run.stdout if (match := re.search(r"loops?, from (\S+)", line)))
    origin = datetime.datetime.fromisoformat(origin).timestamp()
    time.sleep(max(origin - time.time(), 0))
    processes = list_processes(run.pid)
    perf = subprocess.Popen(["perf", "record", "-q", "-a", "-g", "-F", str(PROFILE_HERTZ), "-o", output / "perf.data",
                             "sleep", str(PHASES["faults"][1])])
    totals, disk_samples = sample_processes(processes, origin)
    (output / "run.log").write_text(run.communicate()[0])
    perf.wait()
    with open(output / "report.txt", "w") as report:
        subprocess.run([BENCH, "merge", scenario, output / "summary.json.gz", *flags, "--report", output / "report.json"], stdout=report)
    print_phases(processes, totals)
    print_activities(processes, output / "perf.data")
    for role, samples in disk_samples.items():
        print(f"{role}: a thread waits for a disk in {100 * sum(samples) / len(samples):.1f}% of the samples")
    print_quantiles(json.loads(gzip.decompress((output / "summary.json.gz").read_bytes())))


if __name__ == "__main__":
    profile_scenario(*sys.argv[1:])
