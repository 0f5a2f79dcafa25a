package classtest

import (
	"testing"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/timeline"
)

func TestRelayReportsWhichStudentsWait(t *testing.T) {
	c, _, students, _ := startFullRelay(t)
	c.processes[firstRelay].GetHosts()[0].Call(func(now timeline.Instant) {
		for student, expected := range map[*person]bool{students[0]: false, students[len(students)-1]: true} {
			query := status.Query{Class: student.identity.Class.ID, User: student.identity.User}
			if connections := c.relays[0].Inspect(now, query).Connections; len(connections) != 1 || connections[0].IsWaiting != expected {
				t.Errorf("%s has the connections %+v, expected one with IsWaiting = %t", query.User, connections, expected)
			}
		}
	})
}
