#!/usr/bin/env python3
"""Times each HTTP call and command on a filled class, and ends and deletes that class.

Usage: SLIDE_COUNT=100 bin/classroom-bench floor --students 30000 --strokes 50000 --script journal/experiments/time-interfaces.py

It prints the first call's milliseconds, then the slower of two repetitions where a call can be repeated. It needs ffmpeg.
SLIDE_CODEC=libwebp selects the format that the teacher's page uploads.
"""
import gzip
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request

BINARY = os.path.abspath("bin/classroom")
CLUSTER_FILE, URL, CLASS_NAME = sys.argv[1:]
CLASS_PATH = f"/v1/classes/{CLASS_NAME}"
STUDENT = "student-0000007"


def report_times(name, action, count):
    """Calls action, which returns a status and a body, count times. Returns the last body."""
    times = []
    for _ in range(count):
        start = time.monotonic()
        status, body = action()
        times.append(round((time.monotonic() - start) * 1000))
    print(f"{name}\t{times[0]}\t{max(times[1:], default='')}\t{len(body)} bytes\t{status}", flush=True)
    return body


def run_program(*arguments):
    result = subprocess.run([BINARY, *arguments], capture_output=True, check=False)
    return f"FAILED {result.stderr[-200:]}" if result.returncode else "", result.stdout


def time_command(line, count=3, cluster_file=CLUSTER_FILE):
    return report_times(line, lambda: run_program(*line.split(), *(["--config", cluster_file] if cluster_file else [])), count)


def issue_token(role, user):
    scope = [] if role == "admin" else ["--class", CLASS_NAME]
    return run_program("token", "--config", CLUSTER_FILE, "--role", role, "--user", user, *scope)[1].decode().strip()


ADMIN_TOKEN, STUDENT_TOKEN = issue_token("admin", "admin"), issue_token("student", STUDENT)


def send_request(method, path, body, token=ADMIN_TOKEN):
    headers = {"Authorization": f"Bearer {token}", "Accept-Encoding": "gzip"}
    if isinstance(body, dict):
        body, headers["Content-Type"] = json.dumps(body).encode(), "application/json"
    try:
        with urllib.request.urlopen(urllib.request.Request(URL + path, body, headers, method=method)) as response:
            return "", response.read()
    except urllib.error.HTTPError as error:
        return f"FAILED {error.code} {error.read()[:200]}", b"{}"


def time_request(method, path, body=None, token=ADMIN_TOKEN, count=3):
    return report_times(f"{method} {path}", lambda: send_request(method, path, body, token), count)


def generate_image(size, codec, number):
    source = f"testsrc2=size={size},hue=h={number * 3},drawbox=x={number}:w=99:h=99"
    command = ["ffmpeg", "-v", "error", "-f", "lavfi", "-i", source, "-frames:v", "1", "-c:v", codec, "-f", "image2pipe", "-"]
    return subprocess.run(command, capture_output=True, check=True).stdout


def time_slides():
    codec = os.environ.get("SLIDE_CODEC", "png")
    images = [generate_image("1920x1080", codec, number) for number in range(int(os.environ.get("SLIDE_COUNT", "4")))]
    time_request("PUT", f"{CLASS_PATH}/pages/0/slide", images[0], count=1)
    time_request("PUT", f"{CLASS_PATH}/pages/1/slide", generate_image("4000x3000", "mjpeg", 0), count=1)
    time_request("PUT", f"{CLASS_PATH}/pages/2/slide", generate_image("8000x6000", "mjpeg", 0), count=1)
    time_request("DELETE", f"{CLASS_PATH}/pages/2/slide", count=1)
    uploads = (send_request("PUT", f"{CLASS_PATH}/pages/{page}/slide", images[page])[0] for page in range(1, len(images)))
    report_times(f"PUT {len(images) - 1} slides", lambda: ("".join(uploads), b""), 1)


def time_reports():
    for path in ("", "/attendance", "/attendance.csv", "/questions", "/questions.csv", "/audit", "/usage", "/board.pdf"):
        time_request("GET", CLASS_PATH + path, count=2)
    page = json.loads(time_request("GET", f"{CLASS_PATH}/notes", token=STUDENT_TOKEN))["pages"][-1]["page"]
    slide = json.loads(gzip.decompress(time_request("GET", f"{CLASS_PATH}/notes/{page}", token=STUDENT_TOKEN)))["slide"]["id"]
    time_request("GET", f"{CLASS_PATH}/notes/{page}/slides/{slide}", token=STUDENT_TOKEN)


def time_running_class():
    for path in ("/", "/v1/health", "/v1/classes", "/v1/status", "/v1/capacity", "/v1/members", f"{CLASS_PATH}/people/{STUDENT}"):
        time_request("GET", path)
    time_request("POST", "/v1/tokens", {"class": CLASS_NAME, "role": "student", "user": "other"})
    time_request("POST", "/v1/join", {"token": STUDENT_TOKEN, "fingerprint": ":".join(["AB"] * 32)})
    time_request("POST", "/v1/classes", {"name": "other"}, count=1)
    time_request("DELETE", f"{CLASS_PATH}/people/student-0000001", count=1)
    for method in ("PUT", "DELETE"):
        time_request(method, f"{CLASS_PATH}/people/student-0000002/ban", count=1)
    created = json.loads(time_request("POST", "/v1/join-tokens", {"role": "relay", "lifetime_seconds": 60}))
    time_request("DELETE", f"/v1/join-tokens/{created['id']}", count=1)
    for line in ("status", "capacity", "member list", "member confirm", "join-token create", "join-token list", "class list",
                 "wait floor-1", "replica status floor-1", f"token --user a --class {CLASS_NAME}", f"student show {CLASS_NAME} {STUDENT}"):
        time_command(line)
    for line in ("class create third", "class end third", "replica backup floor-1 backup",
                 *(f"student {action} {CLASS_NAME} student-0000003" for action in ("remove", "ban", "unban"))):
        time_command(line, 1)


def time_ended_class():
    time_request("GET", f"{CLASS_PATH}/results/me", token=STUDENT_TOKEN)
    time_request("GET", f"{CLASS_PATH}/notes.pdf", token=STUDENT_TOKEN)
    time_request("GET", "/v1/ended-classes")
    for line in ("class ended", *(f"class {action} {CLASS_NAME}" for action in ("attendance", "audit", "usage"))):
        time_command(line)
    time_command(f"class delete {CLASS_NAME}", 1)


def main():
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        time_slides()
        time_running_class()
        time_reports()
        time_request("DELETE", CLASS_PATH, count=1)
        time_ended_class()


if __name__ == "__main__":
    main()
