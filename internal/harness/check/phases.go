package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/wire"
)

// phase is something that a person waits for. Its limit is the time with servers that take none: a fixed part, and numbers of round
// trips over a clean access link and between two regions.
type phase struct {
	name                       string
	ids                        []metricID
	fixedDuration              time.Duration
	accessCount, backboneCount float64
}

var phases = []phase{
	// The STUN check, two flights of DTLS, and the subscription.
	{"join, until the first audio", []metricID{metricJoin}, 0, 4, 0},
	{"join request", []metricID{metricJoinRequest}, 0, 0, 0},
	{"teacher's audio to the audience", []metricID{metricDelay}, wire.AudioFrameDuration, 1, 0.5},
	{"voice to the stage", []metricID{metricCleanStageDelay, metricStageDelay, metricNarrowStageDelay}, wire.AudioFrameDuration, 1, 0.5},
	// A request travels to the leader, and from there to a quorum.
	{"answer to a hand", []metricID{metricHandAnswer}, 0, 1, 2},
	{"answer to a quiz", []metricID{metricQuizAnswer}, 0, 1, 2},
	{"answer to a stroke or stage change", []metricID{metricEventAnswer}, 0, 1, 2},
	// An election adds a round trip.
	{"writes resume", []metricID{metricWritesResumed, metricAnswersResumed}, 0, 1, 3},
	// A buffer can hide a failover completely.
	{"frozen video", []metricID{metricVideoBack}, 0, 0, 0},
	{"video resumes", []metricID{metricVideoResumed}, 0, 1, 0.5},
	{"speakers are heard again", []metricID{metricHeardAgain}, wire.AudioFrameDuration, 1, 0.5},
	{"hearing again after a cold reconnect", []metricID{metricHearingAgain}, 0, 4, 0},
}

// PhaseQuantiles are the shares of the samples after which PhaseTimes has the time.
var PhaseQuantiles = [...]float64{0.5, 0.9, 0.99, 1}

// PhaseTimes holds the milliseconds that one phase took, without any excuse. MaxMilliseconds + 1 stands for never.
type PhaseTimes struct {
	// Window names the fault that the phase follows, if any.
	Name    string  `json:"name"`
	Window  string  `json:"window,omitempty"`
	LimitMs float64 `json:"limit_ms"`
	// CleanMs and LossyMs are indexed like PhaseQuantiles, and are empty without samples. A lossy speaker makes a sample lossy.
	CleanMs     []float64 `json:"clean_ms"`
	LossyMs     []float64 `json:"lossy_ms"`
	SampleCount uint64    `json:"sample_count"`
}

// GetPhaseTimes returns the phases with samples, and their limits for the given round trips.
func (s *Summary) GetPhaseTimes(policy Policy, accessRoundTrip, backboneRoundTrip time.Duration) (all []PhaseTimes) {
	for _, p := range phases {
		limit := float64(p.fixedDuration) + p.accessCount*float64(accessRoundTrip) + p.backboneCount*float64(backboneRoundTrip)
		windows := s.poolPhase(&p, &policy)
		for _, window := range slices.Sorted(maps.Keys(windows)) {
			clean, lossy := &windows[window][0], &windows[window][1]
			all = append(all, PhaseTimes{
				Name: p.name, Window: window, LimitMs: limit / float64(time.Millisecond),
				CleanMs: listQuantiles(clean), LossyMs: listQuantiles(lossy), SampleCount: clean.Total + lossy.Total,
			})
		}
	}
	slices.SortStableFunc(all, func(a, b PhaseTimes) int { return cmp.Compare(a.Window, b.Window) })
	return all
}

// poolPhase returns the clean and the lossy samples of p by window. Only the phases of faults have windows.
func (s *Summary) poolPhase(p *phase, policy *Policy) map[string]*[2]Measure {
	windows := map[string]*[2]Measure{}
	for _, group := range s.Groups {
		scope := &group.Scope
		for _, id := range p.ids {
			if measure := &group.Measures[id]; measure.Total > 0 && metrics[id].isFaultMetric == (scope.Window != "") {
				if windows[scope.Window] == nil {
					windows[scope.Window] = new([2]Measure)
				}
				pooled := &windows[scope.Window][min(policy.getLimitIndex(scope.Link)+policy.getLimitIndex(scope.SpeakerLink), 1)]
				pooled.Total += measure.Total
				pooled.Durations.mergeHistogram(&measure.Durations)
				pooled.Durations.mergeHistogram(&measure.ExcusedDurations)
			}
		}
	}
	return windows
}

func listQuantiles(measure *Measure) (milliseconds []float64) {
	for index := 0; measure.Total > 0 && index < len(PhaseQuantiles); index++ {
		milliseconds = append(milliseconds, measure.Durations.getQuantile(PhaseQuantiles[index]))
	}
	return milliseconds
}

// CountTeacherAudio returns the number of the teacher's audio frames that all clients were owed, and of those that missed T1.
func (s *Summary) CountTeacherAudio() (frameCount, missedCount uint64) {
	for _, group := range s.Groups {
		if measure := &group.Measures[metricTeacherAudio]; group.Scope.Window == "" {
			frameCount, missedCount = frameCount+measure.Total-measure.Excused, missedCount+measure.Failed
		}
	}
	return frameCount, missedCount
}
