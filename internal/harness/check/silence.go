package check

import (
	"cmp"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/wire"
)

// maxSilence is the longest interruption of the teacher's voice that a student is not counted for.
const maxSilence = time.Second

// silenceMeter finds one client's longest interruption of the teacher's voice: frames that never played, and the wait for the next one.
type silenceMeter struct {
	// delay is that of the last played frame, or 0 before one.
	delay time.Duration
	// current is the interruption since that frame. Excused frames make up excused of it.
	current, excused          time.Duration
	longest, longestUnexcused time.Duration
}

// addFrame takes the teacher's frames in order. v is the frame's verdict for T1.
func (m *silenceMeter) addFrame(isPlayed bool, delay time.Duration, v verdict) {
	missed := wire.AudioFrameDuration
	if isPlayed {
		missed = delay - cmp.Or(m.delay, delay)
	}
	m.current += missed
	if v == verdictExcused {
		m.excused += missed
	}
	if isPlayed {
		m.finishSilence()
		m.delay = delay
	}
}

func (m *silenceMeter) finishSilence() {
	m.longest, m.longestUnexcused = max(m.longest, m.current), max(m.longestUnexcused, m.current-m.excused)
	m.current, m.excused = 0, 0
}

// addVerdicts counts the client in group.
func (m *silenceMeter) addVerdicts(group *Group, user class.UserID) {
	m.finishSilence()
	group.Measures[metricSilence].addVerdict(failIf(m.longestUnexcused > maxSilence), Sample{User: user, Duration: m.longestUnexcused})
	group.Measures[metricPlainSilence].addVerdict(failIf(m.longest > maxSilence), Sample{User: user, Duration: m.longest})
}
