package captions

import (
	"fmt"
	"html"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestFilesAreReadAsABrowserDoesOrRefusedWithTheLine(t *testing.T) {
	const one = "00:01.000 --> 00:02.000\n"
	for file, expected := range map[string]string{
		"WEBVTT\n" + one + "A\n \n1:00:03.000-->01:00:04.000 line:0\nB": "[{1s 2s A} {1h0m3s 1h0m4s B}] <nil>",
		"WEBVTT\n\n" + one + "<v Ann>{1} &lt;<b>2</b>&#39;s &deg;C":     "[{1s 2s {1} <2's °C}] <nil>",
		"WEBVTT\n\n" + one + "A\n\nrest\n\n" + one + "B":                `[{1s 2s A} {1s 2s B}] line 6: "rest" belongs to no cue`,
		"WEBVTT\n\n00:01,000 --> 00:02,000\nA\n\n" + one + "B":          `[{1s 2s B}] line 3: "00:01,000 --> 00:02,000" is no timing`,
		"WEBVTT\n\n" + one + "if x < 3":                                 `[{1s 2s if x}] line 3: the cue's text would lose "< 3"`,
		"WEBVTT\n\n00:03.000 --> 00:02.000\nA":                          "[] line 3: the cue ends before it starts",
		"WEBVTT\n\nNOTE empty":                                          "[] the file has no cue",
		"1\n" + one + "A":                                               `first line is not "WEBVTT"`,
	} {
		if cues, err := Parse([]byte(file)); !strings.Contains(fmt.Sprint(cues, " ", err), expected) {
			t.Errorf("file %q yields %v and %v, expected %s", file, cues, err, expected)
		}
	}
}

func TestGeneratedCuesSurviveEveryLayout(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		choose := func(choices ...string) string { return choices[random.IntN(len(choices))] }
		file := choose("", "\ufeff") + "WEBVTT" + choose("", " title", "\nKind: captions") + "\n"
		var expected []Cue
		for index := range 1 + random.IntN(5) {
			cue := Cue{Start: time.Duration(index) * 7 * time.Second, End: time.Duration(index+1) * 8 * time.Second, Text: "a"}
			for range random.IntN(6) {
				cue.Text += choose("{", `\`, "<", "&", "'", "-->", "\n", " ", "я") + "b"
			}
			file += choose("", "\n", "\n\n\n", " \n", "\nid\n", "\nNOTE a\nb\n\n", "\nSTYLE\n::cue {}\n\n") +
				fmt.Sprintf("%s00:%02.0f.000 --> 00:%02.0f.000%s\n%s\n", choose("", "00:"), cue.Start.Seconds(), cue.End.Seconds(),
					choose("", " align:start"), choose("", "<i>", "<c.red>")+html.EscapeString(cue.Text))
			expected = append(expected, cue)
		}
		file = strings.ReplaceAll(file, "\n", choose("\n", "\r\n", "\r"))
		if cues, err := Parse([]byte(file)); err != nil || !slices.Equal(cues, expected) {
			t.Fatalf("seed %d: file %q yields %v and %v, expected %v", seed, file, cues, err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte("WEBVTT\n\nid\n00:01.000 --> 00:02.000\n<b>A</b> &amp; B\n"))
	f.Fuzz(func(t *testing.T, file []byte) {
		cues, err := Parse(file)
		if err == nil && len(cues) == 0 || slices.ContainsFunc(cues, func(cue Cue) bool { return cue.Text == "" || cue.Start >= cue.End }) {
			t.Errorf("file %q yields %v and %v", file, cues, err)
		}
	})
}
