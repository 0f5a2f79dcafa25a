#!/usr/bin/env python3
"""Prints each role's millicores in the phases of one run of scenarios/bench.yaml, and the failed checks.

Usage: measure-phases.py bin/classroom-bench run scenarios/bench.yaml [FLAGS]
"""
import collections
import datetime
import json
import pathlib
import re
import subprocess
import sys
import tempfile
import time

# The start and the end of each phase, in seconds.
PHASES = {"joins": (17, 20), "storm1": (20, 22), "steady": (23, 28), "storm2": (28, 30), "kill": (32, 35), "after": (38, 43)}


def read_cpu_nanoseconds(parent_id):
    """Returns the CPU time of each server thread, by role and path."""
    times = {}
    for children in pathlib.Path(f"/proc/{parent_id}/task").glob("*/children"):
        for child in children.read_text().split():
            try:
                program, _, arguments = pathlib.Path(f"/proc/{child}/cmdline").read_text().partition("\0")
                role = re.search(r"(floor|core|relay|gateway)-\d", arguments)
                if program.endswith("/classroom") and role:
                    for thread in pathlib.Path(f"/proc/{child}/task").glob("*/schedstat"):
                        times[role[1], thread] = int(thread.read_text().split()[0])
            except OSError:
                pass  # The scenario has killed the process.
    return times


def measure_run(command):
    with tempfile.NamedTemporaryFile("r") as report_file:
        run = subprocess.Popen([*command, "--report", report_file.name], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        origin = next(match[1] for line in run.stdout if (match := re.search(r"loops?, from (\S+)", line)))
        samples = {}
        for offset in sorted({offset for phase in PHASES.values() for offset in phase}):
            time.sleep(max(datetime.datetime.fromisoformat(origin).timestamp() + offset - time.time(), 0))
            samples[offset] = read_cpu_nanoseconds(run.pid)
        run.communicate()
        report = json.loads(pathlib.Path(report_file.name).read_text())
    print("phase relay/core/floor/gateway=all:", end="")
    for name, (start, end) in PHASES.items():
        used = collections.Counter()
        for key, nanoseconds in samples[end].items():
            used[key[0]] += (nanoseconds - samples[start].get(key, 0)) / (end - start) / 1e6
        roles = "/".join(f"{used[role]:.0f}" for role in ("relay", "core", "floor", "gateway"))
        print(f" {name} {roles}={sum(used.values()):.0f}", end="")
    failed = [f'{row["target"]} {row["metric"]} [{row["scope"]}] {row["value"]:.4g}' for row in report["checks"] if row["verdict"] == "fail"]
    megabytes = report["egress_bytes_per_viewer_hour"] / 1e6
    print(f"\n  MB/h={megabytes:.0f} passed={report['passed']} failed={len(failed)}", *failed[:4], sep="; ")


if __name__ == "__main__":
    measure_run(sys.argv[1:])
