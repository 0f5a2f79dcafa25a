package check

import (
	"slices"
	"testing"
)

func TestSeriesShowsTheSecondInWhichAudioWasMissing(t *testing.T) {
	l := newLesson()
	l.viewer.deleteSteps(matchCapture(0, 8, 9))
	summary := new(Summary)
	for _, r := range replayClients([]*client{l.teacher, l.viewer}, NewClassRecord("physics", l.media), summary, false) {
		r.Finish()
	}
	merged := new(Summary)
	merged.Merge(copyThroughJSON(t, summary))
	series := merged.GetSeries()
	if len(series) != 1 || !slices.ContainsFunc(series[0].Points, func(p SeriesPoint) bool { return p.Second == 8 }) {
		t.Fatalf("series = %+v, expected one that includes second 8", series)
	}
	for _, p := range series[0].Points {
		isOnTime := p.OnTimePercent == 100 && p.DelayP99Ms > 0 && p.DelayP99Ms <= 1000
		isMissing := p.OnTimePercent == 0 && p.DelayP50Ms == 1020
		if p.Second == 8 && !isMissing || p.Second != 8 && !isOnTime {
			t.Errorf("point = %+v, expected missing frames in second 8 only", p)
		}
	}
}
