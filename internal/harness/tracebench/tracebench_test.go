package tracebench

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func writeTraces(t *testing.T, files map[string]string) string {
	directory := t.TempDir()
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

func TestOracleBoundsTheProductOnGeneratedStalls(t *testing.T) {
	links, err := LoadDirectory(writeTraces(t, map[string]string{
		"stalls.rate": "0 5\n5 0\n8 5\n9 5\n", "steady-down.mm": "1\n", "steady-up.mm": "4\n", "README.md": "ignored",
	}))
	if err != nil || len(links) != 2 || links[0].Up != nil || links[1].Up == nil {
		t.Fatalf("links %+v, error %v; expected stalls without an uplink, and steady with one", links, err)
	}
	results, err := Run(t.Context(), links, &Options{Seed: 1, SeedCount: 1, Duration: 27 * time.Second, QueueDepth: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	// Of each 10 s, the link stalls for 3 s. The deadline lets the oracle hide about 0.9 s of that.
	stalls, steady := &results[0], &results[1]
	audio, frozen := stalls.Oracle.GetAudioPercent(), stalls.Oracle.GetFrozenPercent()
	if math.Abs(audio-79) > 3 || frozen < 18 || frozen > 42 {
		t.Errorf("with stalls the oracle gets %.1f%% of the audio and freezes for %.1f%%, expected about 79 and 21 to 40", audio, frozen)
	}
	if audio := stalls.Product.GetAudioPercent(); audio > stalls.Oracle.GetAudioPercent()+1 || audio < 50 {
		t.Errorf("with stalls the product gets %.1f%% of the audio, expected from 50%% to the oracle's share", audio)
	}
	for _, figures := range []*Figures{&steady.Product, &steady.Oracle} {
		if figures.GetAudioPercent() < 99.9 || figures.GetFrozenPercent() > 1 || figures.getMeanKbps() < 1000 {
			t.Errorf("the figures at a steady 12 Mbit/s are %+v, expected all audio and the top layer", *figures)
		}
	}
	if stalls.Key == steady.Key || stalls.Key == links[0].computeKey(&Options{LossRate: 0.1}) {
		t.Error("different traces or options have the same key")
	}
}

func TestTargetIsHalfOfTheBaselinesDistance(t *testing.T) {
	makeFigures := func(audioPercent, frozenPercent int) Figures {
		return Figures{AudioFrameCount: 100, OnTimeFrameCount: audioPercent, VideoMs: 100, FrozenMs: frozenPercent}
	}
	baselines := []Result{{Key: "known", Product: makeFigures(90, 20)}}
	for _, test := range []struct {
		key      string
		product  Figures
		expected string
	}{
		{"known", makeFigures(94, 12), "T28 met, with limits of 94.00% and 12.00%"},
		{"known", makeFigures(93, 12), "T28 missed"},
		{"known", makeFigures(94, 13), "T28 missed"},
		{"unknown", makeFigures(94, 12), "T28 not judged"},
	} {
		var table strings.Builder
		comparisons := Compare([]Result{{Key: test.key, Product: test.product, Oracle: makeFigures(98, 4)}}, baselines)
		err := PrintTable(&table, comparisons)
		lines := strings.Split(strings.TrimSpace(table.String()), "\n")
		if err != nil || !strings.Contains(lines[len(lines)-1], test.expected) {
			t.Errorf("the table does not end with %q; error %v:\n%s", test.expected, err, table.String())
		}
	}
	if results, err := GetReleaseResults(); err != nil || len(results) == 0 {
		t.Errorf("the release has %d results; error %v", len(results), err)
	}
}

func TestBadDirectoryNamesTheCause(t *testing.T) {
	for name, expected := range map[string]string{"notes.txt": "has no trace", "a-up.mm": "has no downlink", "a.mm.gz": "a.mm.gz: "} {
		if _, err := LoadDirectory(writeTraces(t, map[string]string{name: "1\n"})); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected %q", name, err, expected)
		}
	}
}
