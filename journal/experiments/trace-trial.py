#!/usr/bin/env python3
"""Prints the servers' CPU time in every 2 s of one run, the time that the host took from their CPUs, and the failed rows by metric.

Usage: trace-trial.py bin/classroom-bench run scenarios/bench.yaml [FLAGS]
"""
import collections
import datetime
import importlib
import json
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import time

read_cpu_nanoseconds = importlib.import_module("measure-phases").read_cpu_nanoseconds
OFFSETS = range(10, 45, 2)
SERVER_CPUS = sorted(os.sched_getaffinity(0))[:2]


def read_unused_ticks():
    """Returns the idle and the stolen ticks of SERVER_CPUS."""
    lines = pathlib.Path("/proc/stat").read_text().splitlines()[1:]
    return {name: sum(int(lines[cpu].split()[column]) for cpu in SERVER_CPUS) for name, column in (("idle", 4), ("iowait", 5), ("steal", 8))}


def print_report(report):
    health = report["processes"]["generator_health"]
    print(f"N={report['viewers']} seed={report['seed']} passed={report['passed']} void={report['void']}",
          f"MB/h={report['egress_bytes_per_viewer_hour'] / 1e6:.0f} late={100 * health['late_timer_count'] / health['timer_count']:.2f}%",
          *(f"{name}={health[f'max_{name}_nanoseconds'] / 1e6:.0f}" for name in ("lag", "stage_lag", "proxy_lag")))
    failures = collections.defaultdict(list)
    for row in report["checks"]:
        if row["verdict"] == "fail":
            failures[row.get("speaker_row", False), row["target"], row["metric"]].append(row)
    for (is_speaker_row, target, metric), rows in sorted(failures.items())[:9]:
        print("speaker" * is_speaker_row, target, metric, f"x{len(rows)}", f"[{rows[0]['scope']}] {rows[0]['value']:.5g}/{rows[0]['limit']:.4g}")
    print(len(failures), "metrics failed")


def trace_run(command):
    with tempfile.NamedTemporaryFile("r") as report_file:
        run = subprocess.Popen([*command, "--report", report_file.name], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        origin = next(match[1] for line in run.stdout if (match := re.search(r"loops?, from (\S+)", line)))
        samples = []
        for offset in OFFSETS:
            time.sleep(max(datetime.datetime.fromisoformat(origin).timestamp() + offset - time.time(), 0))
            samples.append((read_cpu_nanoseconds(run.pid), read_unused_ticks()))
        run.communicate()
        report = json.loads(pathlib.Path(report_file.name).read_text())
    percents = collections.defaultdict(lambda: [0.0] * (len(samples) - 1))
    for index, (start, end) in enumerate(zip(samples, samples[1:])):
        for key, nanoseconds in end[0].items():
            percents[key[0]][index] += (nanoseconds - start[0].get(key, 0)) / OFFSETS.step / 1e7
        for name, ticks in end[1].items():
            percents[name.replace("iowait", "idle")][index] += (ticks - start[1][name]) / OFFSETS.step
    for name, values in sorted(percents.items()):
        print(name, *(f"{value:.0f}" for value in values))
    print_report(report)


if __name__ == "__main__":
    trace_run(sys.argv[1:])
