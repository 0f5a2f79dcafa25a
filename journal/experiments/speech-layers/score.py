"""Prints the bitrate, STOI and word errors of each variant that encode.mts has written. Usage: score.py OUTPUT_DIRECTORY

STOI follows Taal, Hendriks, Heusdens and Jensen (2011). Word errors are those of Debian's pocketsphinx, against the transcripts of
pocketsphinx-testdata. It needs python3-numpy, python3-scipy, pocketsphinx and pocketsphinx-en-us.
"""
import pathlib
import re
import subprocess
import sys
import tempfile

import numpy as np
from scipy import signal

DATA_DIRECTORY = pathlib.Path("/usr/share/pocketsphinx/test/data")
WINDOW = np.hanning(258)[1:-1]


def split_frames(samples: np.ndarray) -> np.ndarray:
    return np.lib.stride_tricks.sliding_window_view(samples, 256)[::128] * WINDOW


def compute_bands(frames: np.ndarray) -> np.ndarray:
    """Returns the envelopes of 15 one-third octave bands from 150 Hz, after an overlap-add of frames."""
    samples = np.zeros(128 * (len(frames) + 1))
    for index, frame in enumerate(frames):
        samples[128 * index:128 * index + 256] += frame
    power = np.abs(np.fft.rfft(split_frames(samples), 512)) ** 2
    edges = np.round(150 * 2 ** ((np.arange(16) - 0.5) / 3) * 512 / 10000).astype(int)
    return np.sqrt([power[:, low:high].sum(axis=1) for low, high in zip(edges, edges[1:])])


def compute_stoi(original: np.ndarray, decoded: np.ndarray) -> float:
    lag = int(np.argmax(signal.correlate(decoded, original[:len(decoded) - 960], "valid")))
    clean, degraded = (split_frames(signal.resample_poly(x, 5, 24)) for x in (original[:len(decoded) - lag], decoded[lag:]))
    levels = 20 * np.log10(np.linalg.norm(clean, axis=1) + 1e-12)
    is_speech = levels > levels.max() - 40
    x, y = (np.lib.stride_tricks.sliding_window_view(compute_bands(frames[is_speech]), 30, axis=1) for frames in (clean, degraded))
    get_norm = lambda values: np.linalg.norm(values, axis=2, keepdims=True) + 1e-12
    y = np.minimum(y * get_norm(x) / get_norm(y), x * (1 + 10 ** (15 / 20)))
    x, y = x - x.mean(axis=2, keepdims=True), y - y.mean(axis=2, keepdims=True)
    return float((x / get_norm(x) * y / get_norm(y)).sum(axis=2).mean())


def count_word_errors(samples: np.ndarray, expected: list[str]) -> int:
    with tempfile.NamedTemporaryFile(suffix=".raw") as file:
        (np.clip(signal.resample_poly(samples, 1, 3), -1, 1) * 32767).astype("<i2").tofile(file.name)
        words = subprocess.run(["pocketsphinx_continuous", "-infile", file.name], capture_output=True, text=True, check=True).stdout.split()
    distances = list(range(len(words) + 1))
    for row, expected_word in enumerate(expected, 1):
        previous, distances = distances, [row]
        for column, word in enumerate(words, 1):
            distances.append(min(previous[column] + 1, distances[-1] + 1, previous[column - 1] + (word != expected_word)))
    return distances[-1]


def main() -> None:
    text = "".join((DATA_DIRECTORY / name).read_text() for name in ("librivox/transcription", "cards/cards.transcription"))
    transcripts = {name + ".wav": words.split() for words, name in re.findall(r"<s>(.*)</s>\s*\((.*)\)", text)}
    directories = sorted(pathlib.Path(sys.argv[1]).iterdir())
    print("variant, kbit/s, STOI, worst file's STOI, word errors, words")
    for name in sorted(path.name for path in directories[0].glob("*.f32")):
        scores, durations, byte_count, error_count, word_count = [], [], 0, 0, 0
        for directory in directories:
            original, decoded = (np.fromfile(directory / file_name, "<f4") for file_name in ("original.f32", name))
            scores.append(compute_stoi(original, decoded))
            durations.append(len(decoded) / 48000)
            if name != "original.f32":
                byte_count += int((directory / name).with_suffix(".size").read_text())
            if expected := transcripts.get(directory.name):
                error_count, word_count = error_count + count_word_errors(decoded, expected), word_count + len(expected)
        print(f"{name[:-4]:24}{byte_count / 125 / sum(durations):6.1f}{np.average(scores, weights=durations):8.3f}{min(scores):8.3f}"
              f"{error_count:5}{word_count:5}", flush=True)


if __name__ == "__main__":
    main()
