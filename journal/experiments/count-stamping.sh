#!/bin/bash
# Prints the size of the stamping code in 278ff43 and in HEAD. See journal/decisions/epochs.md.
set -eu

count_lines() { # LABEL COMMIT FILE...
	local label=$1 commit=$2 text code
	shift 2
	text=$(for file; do git show "$commit:$file" 2>/dev/null || true; done)
	code=$(sed '/^import (/,/^)/d' <<<"$text" | grep -vE '^\s*(//|$|package |import )')
	echo "$label: $(wc -l <<<"$text") lines, $(wc -l <<<"$code") of code, $(tr -d ' \t\n' <<<"$code" | wc -c) characters of code"
}

count_lines 278ff43 278ff43 internal/core/{lease,marks,stamp,forward}.go internal/floor/{barrier,cores,stamps}.go \
	internal/{participant,stream,wire}/lease.go internal/floorclient/watch.go
count_lines HEAD HEAD internal/stamping/{doc,gate,sequencer,stamper}.go internal/core/{stamp,forward,teacher}.go \
	internal/floor/{stamps,client/watch}.go internal/{participant,wire}/stamping.go internal/class/epoch.go \
	internal/stream/latest.go cmd/classroom-wasm/epoch_store.go
count_lines "replay of old logs" HEAD internal/floor/legacy_stamps.go

# Both designs also have lines in shared files. These counts cover every production file that the two rewrites changed.
for commit in 2391e0b 4247c45; do
	files=$(git show --name-only --format= $commit | grep '\.go$' | grep -v -e _test.go -e /harness/)
	count_lines "before $commit" $commit^ $files
	count_lines "after  $commit" $commit $files
done
