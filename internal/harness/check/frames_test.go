package check

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

func TestSpeechIsExpectedUntilTheAppliedReleaseOrItsRequest(t *testing.T) {
	const finalStamp = 900
	for name, test := range map[string]struct {
		appliedStamp        timeline.ClassTime
		submitted, expected timeline.Instant
	}{
		"applied before the final stamp": {800, 700, 800},
		"applied before the request":     {500, 700, 700},
		"never beyond the final stamp":   {800, 950, finalStamp},
	} {
		data := &classData{StageEvents: []class.EventIndex{1, 2}, Events: []eventRecord{
			{},
			{Event: &class.Event{Kind: class.EventGrant, Slot: 1, User: "speaker", Stamp: 100}},
			{
				Event:            &class.Event{Kind: class.EventRelease, Slot: 1, User: "speaker", Stamp: test.appliedStamp},
				Acknowledgements: []acknowledgement{{Stamp: finalStamp, Submitted: test.submitted}},
			},
		}}
		evaluate := frameEvaluator{Recorder: &Recorder{hasClockOffset: true}, data: data}
		actual := evaluate.limitToGrant(interval{0, timeline.Never}, &publication{User: "speaker", Grant: 1}, &track{})
		if actual != (interval{100, test.expected}) {
			t.Errorf("%s: interval = %v, expected 100 to %d", name, actual, test.expected)
		}
	}
}
