package netem

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func parseTraceText(t testing.TB, text string) *CapacityTrace {
	t.Helper()
	trace, err := ParseCapacityTrace(strings.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	return trace
}

// checkDepartures verifies that FindDeparture inverts GetTotalSize, also before time 0 and in later periods.
func checkDepartures(t *testing.T, trace *CapacityTrace, random *rand.Rand) {
	for range 50 {
		size := random.Int64N(6*trace.getPeriodSize()) - 2*trace.getPeriodSize()
		at := trace.FindDeparture(size)
		if before, after := trace.GetTotalSize(at-time.Millisecond), trace.GetTotalSize(at); before >= size || after < size {
			t.Fatalf("FindDeparture(%d) = %v, where the total size goes from %d to %d", size, at, before, after)
		}
	}
}

func TestRandomTracesPassTheirListedBytes(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var opportunities, rates strings.Builder
		ms, expectedRateSize, lineCount := 1, 0, 1+random.IntN(200)
		for index := range lineCount {
			ms += random.IntN(3) * random.IntN(40)
			mbps := 1 + random.IntN(2)*random.IntN(30)
			fmt.Fprintln(&opportunities, ms)
			fmt.Fprintf(&rates, "%.1f %d\n", float64(index)/5, mbps)
			expectedRateSize += mbps * 125 * 200
		}
		trace := parseTraceText(t, opportunities.String())
		if trace.GetDuration() != time.Duration(ms)*time.Millisecond || trace.getPeriodSize() != int64(lineCount)*opportunitySize {
			t.Fatalf("seed %d: %d lines until %d ms pass %d bytes in %v", seed, lineCount, ms, trace.getPeriodSize(), trace.GetDuration())
		}
		checkDepartures(t, trace, random)
		if trace = parseTraceText(t, rates.String()); lineCount > 1 && trace.getPeriodSize() != int64(expectedRateSize) {
			t.Fatalf("seed %d: the rates pass %d bytes, expected %d", seed, trace.getPeriodSize(), expectedRateSize)
		}
		checkDepartures(t, trace, random)
	}
}

func TestTraceAsEditorsSaveItEqualsTheCleanFile(t *testing.T) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	fmt.Fprint(writer, "\ufeff# seconds, Mbit/s\r\n0.0\t2\r\n\r\n  0.5  0 \r\n1e0 4.0")
	path := filepath.Join(t.TempDir(), "saved.rate.GZ")
	if err := writer.Close(); err != nil || os.WriteFile(path, compressed.Bytes(), 0o600) != nil {
		t.Fatal("the trace could not be written")
	}
	saved, err := LoadCapacityTrace(path)
	if err != nil || !slices.Equal(saved.totalSizes, parseTraceText(t, "0 2\n0.5 0\n1 4\n").totalSizes) || saved.GetMeanRate() != 2e6 {
		t.Errorf("the saved trace differs from the clean one; error %v", err)
	}
}

func TestBadTraceNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":               "passes 0 bytes",
		"0 0\n1 0\n":     "passes 0 bytes",
		"time rate\n0 1": `line 1: "time" is not a number of seconds`,
		"1\n2\n0,5":      `line 3: "0,5" is not a whole number`,
		"0 NaN":          `"NaN" is not a number of Mbit/s`,
		"5\n4\n":         "line 2: its time of 4 ms precedes",
		"5\n6 1\n":       "line 2 has 2 fields",
		"1 2 3\n":        "there are 3 fields",
		"99999999999\n":  "from 0 to 7200000",
	} {
		if _, err := ParseCapacityTrace(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error %v, expected %q", text, err, expected)
		}
	}
}

func TestStalledTraceQueuesPacketsAndCountsAsBlackout(t *testing.T) {
	// The link passes 1.2 Mbit/s for 1 s, and then nothing for 1 s. Its queue holds 7,500 bytes.
	path := NewPath(Params{Trace: parseTraceText(t, "0 1.2\n1 0\n"), TraceOffset: time.Second, QueueDepth: 100 * time.Millisecond}, 1)
	for index := range 6 {
		delivery := path.Send(time.Duration(index)*100*time.Millisecond, 1500-HeaderSize)
		expected := Delivery{Count: 1, Arrivals: [2]time.Duration{time.Second + time.Duration(index+1)*10*time.Millisecond}}
		if index == 5 {
			expected = Delivery{}
		}
		if delivery != expected {
			t.Errorf("packet %d: %+v, expected %+v", index, delivery, expected)
		}
	}
	_, isOpenInStall := path.ProbeBlackout(500 * time.Millisecond)
	if _, isOpenAfter := path.ProbeBlackout(1500 * time.Millisecond); isOpenInStall || !isOpenAfter {
		t.Errorf("the link is open in the stall: %v, and after it: %v", isOpenInStall, isOpenAfter)
	}
	if rate := path.GetParams(1500 * time.Millisecond).BitsPerSecond; rate != 1_200_000 {
		t.Errorf("the rate after the stall is %d bit/s, expected 1200000", rate)
	}
}

func FuzzParseCapacityTrace(f *testing.F) {
	for _, text := range []string{"1\n", "0\n0\n7\n", "0 1.5\n0.2 0\n0.4 30\n", "# comment\n3 1\n"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if trace, err := ParseCapacityTrace(strings.NewReader(text)); err == nil {
			checkDepartures(t, trace, rand.New(rand.NewPCG(1, 1)))
		}
	})
}
