// Package captions parses WebVTT files as a browser does (https://www.w3.org/TR/webvtt1/#file-parsing), so that the player and the
// export show the same cues.
package captions

import (
	"cmp"
	"errors"
	"fmt"
	"html"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

const (
	arrow           = "-->"
	timestampSource = `(?:(\d{1,4}):)?([0-5]\d):([0-5]\d)\.(\d{3})`
)

var (
	signaturePattern = regexp.MustCompile(`^\x{FEFF}?WEBVTT([ \t]|$)`)
	timingPattern    = regexp.MustCompile(`^[ \t]*` + timestampSource + `[ \t]*-->[ \t]*` + timestampSource + `(?:\D|$)`)
	// otherBlockPattern matches the first line of a block that has no cue.
	otherBlockPattern = regexp.MustCompile(`^(NOTE([ \t]|$)|(STYLE|REGION)[ \t]*$)`)
	// tagPattern matches a tag, which the end of its cue also ends. knownTagPattern matches those that WebVTT defines.
	tagPattern      = regexp.MustCompile(`<[^>]*>?`)
	knownTagPattern = regexp.MustCompile(`^<(/?(c|i|b|u|v|lang|ruby|rt|font)([.\s][^<>]*)?|[\d:.]+)>$`)
	lineEndings     = strings.NewReplacer("\r\n", "\n", "\r", "\n")
)

// Cue is a text without markup, which is shown from Start up to End.
type Cue struct {
	Start, End time.Duration
	Text       string
}

// Parse returns the cues that a browser shows, in the order of their starts. The error names the first line of which it would drop a
// part, and comes with the other cues.
func Parse(file []byte) (cues []Cue, err error) {
	lines := strings.Split(lineEndings.Replace(string(file)), "\n")
	if !utf8.Valid(file) || !signaturePattern.MatchString(lines[0]) {
		return nil, errors.New(`the file is not in UTF-8, or its first line is not "WEBVTT"`)
	}
	for start := findBlockEnd(lines, 0); start < len(lines); {
		timingIndex := start
		if !strings.Contains(lines[start], arrow) && lines[start] != "" && start+1 < len(lines) && strings.Contains(lines[start+1], arrow) {
			// The first line is the cue's identifier.
			timingIndex++
		}
		end := start + 1
		if lines[start] != "" {
			end = findBlockEnd(lines, timingIndex)
		}
		cue, blockErr := parseBlock(lines[timingIndex:end])
		if blockErr != nil && err == nil {
			err = fmt.Errorf("line %d: %w", timingIndex+1, blockErr)
		}
		if cue.Text != "" && cue.Start < cue.End {
			cues = append(cues, cue)
		}
		start = end
	}
	if len(cues) == 0 && err == nil {
		err = errors.New("the file has no cue")
	}
	slices.SortStableFunc(cues, func(a, b Cue) int { return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(b.End, a.End)) })
	return cues, err
}

// findBlockEnd returns the index of the first line after start that is empty or has an arrow.
func findBlockEnd(lines []string, start int) int {
	end := start + 1
	for end < len(lines) && lines[end] != "" && !strings.Contains(lines[end], arrow) {
		end++
	}
	return end
}

func parseBlock(lines []string) (cue Cue, err error) {
	timing := timingPattern.FindStringSubmatch(lines[0])
	switch {
	case timing != nil:
	case strings.Contains(lines[0], arrow):
		return cue, fmt.Errorf(`%.60q is no timing such as "00:01.000 --> 00:04.000"`, lines[0])
	case otherBlockPattern.MatchString(lines[0]) || strings.TrimSpace(strings.Join(lines, "")) == "":
		return cue, nil
	default:
		return cue, fmt.Errorf("%.60q belongs to no cue; a cue's text has no empty line", lines[0])
	}
	cue.Start, cue.End = convertTimestamp(timing[1:5]), convertTimestamp(timing[5:9])
	if cue.End < cue.Start {
		err = errors.New("the cue ends before it starts")
	}
	source := strings.Join(lines[1:], "\n")
	for _, tag := range tagPattern.FindAllString(source, -1) {
		if !knownTagPattern.MatchString(tag) {
			err = fmt.Errorf(`the cue's text would lose %.60q; write "&lt;" for "<"`, tag)
		}
	}
	for _, text := range tagPattern.Split(source, -1) {
		cue.Text += html.UnescapeString(text)
	}
	cue.Text = strings.TrimSpace(cue.Text)
	return cue, err
}

// convertTimestamp takes the groups of timestampSource.
func convertTimestamp(groups []string) (timestamp time.Duration) {
	for index, unit := range []time.Duration{time.Hour, time.Minute, time.Second, time.Millisecond} {
		// A timestamp without hours has an empty group, which counts as 0.
		count, _ := strconv.Atoi(groups[index])
		timestamp += time.Duration(count) * unit
	}
	return timestamp
}
