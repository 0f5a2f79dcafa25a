#!/usr/bin/env python3
"""Prints each role's millicores in a window of one run, and the share of the teacher's video that was on time after a fault.

Usage: measure-cpu.py START_SECONDS END_SECONDS bin/classroom-bench run SCENARIO [FLAGS]

It also works with the binaries of release 278ff43.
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


def read_cpu_nanoseconds(parent_id):
    totals = collections.Counter()
    for children in pathlib.Path(f"/proc/{parent_id}/task").glob("*/children"):
        for child in children.read_text().split():
            program, _, arguments = pathlib.Path(f"/proc/{child}/cmdline").read_text().partition("\0")
            role = re.search(r"(floor|core|relay|gateway)-\d", arguments)
            if program.endswith("/classroom") and role:
                for thread in pathlib.Path(f"/proc/{child}/task").glob("*/schedstat"):
                    totals[role[1]] += int(thread.read_text().split()[0])
    return totals


def measure_run(start, end, command):
    with tempfile.NamedTemporaryFile("r") as report_file:
        run = subprocess.Popen([*command, "--report", report_file.name], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        origin = next(match[1] for line in run.stdout if (match := re.search(r"loops?, from (\S+)", line)))
        samples = []
        for offset in (start, end):
            time.sleep(datetime.datetime.fromisoformat(origin).timestamp() + offset - time.time())
            samples.append(read_cpu_nanoseconds(run.pid))
        run.communicate()
        report = json.loads(pathlib.Path(report_file.name).read_text())
    millicores = {role: round(used / (end - start) / 1e6) for role, used in sorted((samples[1] - samples[0]).items())}
    video = [round(row["value"], 2) for row in report["reported"] if row.get("window") and row["metric"] == "teacher_video_on_time"]
    megabytes = round(report["egress_bytes_per_viewer_hour"] / 1e6)
    print(*(f"{role}={used}" for role, used in millicores.items()), f"all={sum(millicores.values())} MB/h={megabytes}", *video[:1])


if __name__ == "__main__":
    measure_run(float(sys.argv[1]), float(sys.argv[2]), sys.argv[3:])
