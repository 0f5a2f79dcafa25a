#!/usr/bin/env python3
"""Prints the failover time, the traffic at rest and the needless moves. Usage: source-selection.py CLASSROOM_BENCH FIRST_SEED SEED_COUNT"""
import collections
import concurrent.futures
import pathlib
import re
import statistics
import subprocess
import sys

STATUS = re.compile(r" *([\d.]+) (student-\d+) \S+ +node=(\d+) .*down\[(\d+)kbit/s sent=(\d+) .* up\[(\d+)kbit/s sent=(\d+) ")
HEADER = re.compile(r".* (student-\d+) class=.* link=(\w+)")
FAULT_TIME = 12
samples = collections.defaultdict(lambda: collections.defaultdict(list))


def read_clients(scenario, viewer_count, seed):
    clients = ",".join(str(index + 1) for index in range(viewer_count))
    command = [sys.argv[1], "sim", str(pathlib.Path(__file__).parent / scenario), "--seed", str(seed), "--debug-client", clients]
    links, rows = {}, collections.defaultdict(list)
    for line in subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout.splitlines():
        if match := STATUS.match(line):
            if float(match[1]) >= FAULT_TIME:
                rows[match[2]].append([float(match[1]), *map(int, match.groups()[2:])])
        elif match := HEADER.match(line):
            links[match[1]] = match[2]
    return [(links[user], rows[user]) for user in rows]


def read_seed(seed):
    return read_clients("standby.yaml", 60, seed), read_clients("source-selection-rest.yaml", 48, seed)


first_seed = int(sys.argv[2])
for displaced, resting in concurrent.futures.ThreadPoolExecutor().map(read_seed, range(first_seed, first_seed + int(sys.argv[3]))):
    dead_node = statistics.mode(rows[0][1] for _, rows in displaced)
    for link, rows in displaced:
        if rows[0][1] == dead_node:
            samples["ms to the move"][link].append(1000 * (next(row[0] for row in rows if row[1] != dead_node) - FAULT_TIME))
    for link, rows in resting:
        move_count = sum(before[1] != after[1] for before, after in zip(rows, rows[1:]))
        samples["moves per 100 viewers"][link].append(100 * move_count)
        for name, column, scale in ("kbit/s down", 2, 1), ("datagrams/s down", 3, 10), ("kbit/s up", 4, 1), ("datagrams/s up", 5, 10):
            samples[name][link].append(scale * statistics.fmean(row[column] for row in rows))
for name, by_link in samples.items():
    print(name, " / ".join(f"{statistics.fmean(by_link[link]):.1f}" for link in ("clean", "fair", "poor", "bad")))
