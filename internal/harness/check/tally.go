package check

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// shareScale is the resolution of Measure.TallyShares. Every limit is a multiple of its reciprocal.
const shareScale = 10_000

// tallyKey identifies the frames that form one independent sample at a client.
type tallyKey struct {
	id          metricID
	speakerLink string
	// speaker is set for a perPair metric.
	speaker class.UserID
}

// tally counts one client's part of a measure of frames, without the excused ones.
type tally struct {
	tallyKey
	measure               *Measure
	frameCount, missCount uint64
}

func (r *Recorder) getTally(w *window, key tallyKey) *tally {
	// The newest tallies are those of the present speakers.
	for index := len(w.tallies) - 1; index >= 0; index-- {
		if t := &w.tallies[index]; t.id == key.id && t.tallyKey == key {
			return t
		}
	}
	w.tallies = append(w.tallies, tally{tallyKey: key, measure: r.getSpeakerMeasure(w, key.id, key.speakerLink)})
	return &w.tallies[len(w.tallies)-1]
}

func (r *Recorder) getSpeakerMeasure(w *window, id metricID, speakerLink string) *Measure {
	scope := w.group.Scope
	scope.SpeakerLink = speakerLink
	return &r.config.Summary.getGroup(scope).Measures[id]
}

// updateTallies calls update with the tally of key in each window that contains at.
func (r *Recorder) updateTallies(key tallyKey, at timeline.Instant, update func(*tally)) {
	for index := range r.windows {
		if w := &r.windows[index]; w.containsTime(at) {
			update(r.getTally(w, key))
		}
	}
}

func (t *tally) countFrame(v verdict, isMiss bool, capture timeline.Instant) {
	if v == verdictExcused {
		return
	}
	t.frameCount++
	if isMiss {
		t.missCount++
		t.measure.addMiss(capture)
	}
}

func (t *tally) addVerdict(v verdict, sample Sample) {
	t.measure.addVerdict(v, sample)
	t.countFrame(v, v == verdictFailed, sample.Time)
}

// addFrameVerdict is addVerdict for a perViewer or perPair metric.
func (r *Recorder) addFrameVerdict(key tallyKey, at timeline.Instant, v verdict) {
	r.updateTallies(key, at, func(t *tally) { t.addVerdict(v, r.makeSample(at, 0)) })
}

// addFrameDuration is addDuration for a perViewer or perPair metric.
func (r *Recorder) addFrameDuration(key tallyKey, at timeline.Instant, d time.Duration, v verdict) {
	r.updateTallies(key, at, func(t *tally) {
		t.measure.addDuration(v, r.makeSample(at, d))
		t.countFrame(v, float64(roundUpMilliseconds(d)) > metrics[key.id].limit[0], at)
	})
}

// finishTallies adds each of w's tallies to its measure, as one independent sample.
func (w *window) finishTallies() {
	for index := range w.tallies {
		t := &w.tallies[index]
		if t.frameCount == 0 {
			continue
		}
		t.measure.TallyCount++
		if t.missCount > 0 {
			t.measure.addTallyShare(int((min(t.missCount, t.frameCount)*shareScale+t.frameCount-1)/t.frameCount), 1)
		}
	}
	w.tallies = nil
}

func (m *Measure) addTallyShare(share int, count uint64) {
	if m.TallyShares == nil {
		m.TallyShares = map[int]uint64{}
	}
	m.TallyShares[share] += count
}

// countTalliesAbove returns the number of tallies in which more than allowedShare of the frames failed.
func (m *Measure) countTalliesAbove(allowedShare float64) (total uint64) {
	for share, count := range m.TallyShares {
		if float64(share) > math.Round(allowedShare*shareScale) {
			total += count
		}
	}
	return min(total, m.TallyCount)
}
