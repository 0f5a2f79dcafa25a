package check

import (
	"time"

	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// maxRunError bounds the distance of a frame's class time from the one that its heardRun implies.
const maxRunError = 5 * time.Millisecond

// heardRun is a series of the teacher's audio frames that a client has played.
type heardRun struct {
	Origin       synth.Origin
	First, Count uint32
	// Start is the class time of the first.
	Start timeline.ClassTime
}

func (h *heardRun) getCapture(index uint32) timeline.ClassTime {
	return h.Start.Add(time.Duration(index) * wire.AudioFrameDuration)
}

func (r *Recorder) observeHeardFrame(header *synth.Header, capture timeline.ClassTime) {
	if count := len(r.heardRuns); count > 0 {
		if last := &r.heardRuns[count-1]; last.Origin == header.Origin && last.First+last.Count == header.Counter &&
			capture.Sub(last.getCapture(last.Count)).Abs() <= maxRunError {
			last.Count++
			return
		}
	}
	r.heardRuns = append(r.heardRuns, heardRun{header.Origin, header.Counter, 1, capture})
}

// addHeardRuns adds the frames of runs that d.HeardRuns lacks, so that it does not grow with the number of viewers.
func (d *classData) addHeardRuns(runs []heardRun) {
	for _, run := range runs {
		d.HeardRuns = appendDifference(d.HeardRuns, run, d.HeardRuns)
	}
}

// appendDifference appends the parts of run that no element of excluded covers.
func appendDifference(result []heardRun, run heardRun, excluded []heardRun) []heardRun {
	end := run.First + run.Count
	for index, other := range excluded {
		otherEnd := other.First + other.Count
		if other.Origin != run.Origin || otherEnd <= run.First || end <= other.First {
			continue
		}
		if run.First < other.First {
			result = appendDifference(result, heardRun{run.Origin, run.First, other.First - run.First, run.Start}, excluded[index+1:])
		}
		if end <= otherEnd {
			return result
		}
		run = heardRun{run.Origin, otherEnd, end - otherEnd, run.getCapture(otherEnd - run.First)}
	}
	return append(result, run)
}
