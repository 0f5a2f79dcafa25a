package relay

import (
	"time"

	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// teacherPeriodInterval is the resolution of the periods in which a relay has had the teacher.
const teacherPeriodInterval = 500 * time.Millisecond

// recordTeacher reports that heartbeat shows a teacher, so that the relay's visits count even if the cores' reports are lost.
func (c *relayedClass) recordTeacher(now timeline.Instant, heartbeat *wire.Heartbeat) {
	if now >= c.recordTeacherAt && heartbeat.TeacherCore != 0 && heartbeat.TeacherAge < stream.MaxAudioAge {
		c.recordTeacherAt = now.Add(teacherPeriodInterval)
		c.worker.floor.RecordPeriod(c.route, &c.upstream.Clock, attendance.TeacherNode, now.Add(-2*teacherPeriodInterval), now)
	}
}
