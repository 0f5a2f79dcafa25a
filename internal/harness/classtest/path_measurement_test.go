package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

// Old events and pages wait while a relay measures a new path, which it begins for the first video.
func TestBoardLoadsIfVideoStopsDuringPathMeasurement(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	teacher.fillBoard(2, 20)
	var students []*person
	for index := range 30 {
		student := c.join(link.RoleStudent, class.UserID(fmt.Sprint("student-", index)), badLink)
		c.RunFor(time.Duration(index) * 30 * time.Millisecond)
		student.host.Call(func(now timeline.Instant) { student.SetVideoPreference(now, participant.VideoPreference{}) })
		students = append(students, student)
	}
	c.RunFor(10 * time.Second)
	for _, student := range students {
		student.failIf(!student.hasStateOf(teacher), "the board differs from the teacher's", student.readStatus())
	}
}
