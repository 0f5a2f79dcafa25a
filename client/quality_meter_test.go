package client

import (
	"cmp"
	"encoding/json"
	"os"
	"testing"
	"time"
)

// meterCase is an element of testdata/quality_meter.json, which the page's meter passes too. A meter starts in minute 1.
type meterCase struct {
	Name  string
	Steps []struct {
		// The step adds Count samples, each Ms after the one before and with one more byte.
		Count, Ms int
		// Down says that the session receives nothing. Missed is the further audio that playout has passed over, in milliseconds.
		Down   bool
		Missed int
		Loss   float64
		// Layer, if set, adds a picture to each sample.
		Layer  *int
		Screen bool
		// Stored has a gateway store all minutes after the step.
		Stored bool
	}
	// Expected has some fields of each minute that the meter lists at the end.
	Expected []map[string]float64
}

func (c *meterCase) runSteps() *qualityMeter {
	meter, sample := &qualityMeter{sampledAt: time.Unix(60, 0)}, qualitySample{}
	for _, step := range c.Steps {
		for range cmp.Or(step.Count, 1) {
			now := meter.sampledAt.Add(time.Duration(step.Ms) * time.Millisecond)
			sample.MissedAudio, sample.byteCount = sample.MissedAudio+time.Duration(step.Missed)*time.Millisecond, sample.byteCount+1
			sample.Lifecycle.State, sample.Node, sample.LossRate, sample.RoundTripTime = ClassLive, 7, step.Loss, 50*time.Millisecond
			if step.Down {
				sample.Lifecycle.State, sample.Node = ClassUnreachable, 0
			}
			if step.Layer != nil {
				meter.addPicture(now, *step.Layer, step.Screen)
			}
			meter.addSample(now, &sample)
		}
		if step.Stored {
			meter.markStored(meter.listUnstoredMinutes())
		}
	}
	return meter
}

func TestQualityMeter(t *testing.T) {
	var cases []meterCase
	requireValue(0, json.Unmarshal(requireValue(os.ReadFile("testdata/quality_meter.json")), &cases))
	for _, test := range cases {
		var minutes []map[string]float64
		requireValue(0, json.Unmarshal(requireValue(json.Marshal(test.runSteps().listUnstoredMinutes())), &minutes))
		if len(minutes) != len(test.Expected) {
			t.Fatalf("%s: the minutes are %v, expected %v", test.Name, minutes, test.Expected)
		}
		for index, fields := range test.Expected {
			for name, expected := range fields {
				if actual, exists := minutes[index][name]; !exists || actual != expected {
					t.Errorf("%s: %s of element %d is %v, expected %v", test.Name, name, index, actual, expected)
				}
			}
		}
	}
}
