#!/usr/bin/env bash
# Sends slides to every viewer of scenarios/relay-load.yaml, whose clients do not ask for them by themselves.
# From the repository's root: slide-load.sh build; then slide-load.sh VIEWER_COUNT PAGE...
# One slide of 100 KB is stored for each PAGE, every 4 s from second 13. Page 0 is shown, so it stands for a
# jump, and page 1 for the prefetch after a turn.
set -euo pipefail
if [ "$1" = build ]; then
	mkdir -p bin
	sed 's/^\ta.participant = participant.New(/\tconfig.HandleSlide = func(timeline.Instant, class.SlideID, []byte) {}\n&/' internal/harness/actor/actor.go >bin/actor.go.txt
	echo "{\"Replace\": {\"internal/harness/actor/actor.go\": \"bin/actor.go.txt\"}}" >bin/overlay.json
	exec go build -overlay bin/overlay.json -o bin/ ./cmd/classroom ./cmd/classroom-bench
fi
directory=$(mktemp -d)
bin/classroom-bench run scenarios/relay-load.yaml --viewers "$1" --output-directory "$directory/run" --report bin/report.json >bin/table.txt &
shift
sleep 13
config=$(find "$directory" -name cluster.yaml)
token=$(bin/classroom token --config "$config" --role admin --user admin)
address=$(awk '/http_address/ {print $2; exit}' "$config")
name=$(curl -sS -H "Authorization: Bearer $token" "http://$address/v1/classes" | cut -d '"' -f 6)
for page in "$@"; do
	# A decoder ignores what follows the end of a PNG.
	{ base64 -d <<<iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mNk+M9QDwADhgGAWjR9awAAAABJRU5ErkJggg==; head -c 100000 /dev/urandom; } |
		curl -sS -X PUT --data-binary @- -H "Authorization: Bearer $token" "http://$address/v1/classes/$name/pages/$page/slide"
	sleep 4
done
wait
cat bin/table.txt
rm -r "$directory"
