package recorder

import (
	"testing"

	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/wire"
)

func TestCoverageEndsWhileOnlyAMissingCoreCanHaveTheTeacher(t *testing.T) {
	for _, test := range []struct {
		heartbeat     wire.Heartbeat
		expectedEndMs int
	}{
		{wire.Heartbeat{}, 3000}, {wire.Heartbeat{MissesCore: true, TeacherCore: 1}, 3000}, {wire.Heartbeat{MissesCore: true}, 1500},
	} {
		c := &capture{mutes: newMuteLog()}
		c.upstream = stream.NewUpstream(stream.NewHost(nil), c.route, c)
		c.HandleHeartbeat(0, nil, &wire.Heartbeat{Time: getTime(1000), TeacherCore: 2})
		for milliseconds := 1020; milliseconds <= 3000; milliseconds += 20 {
			test.heartbeat.Time = getTime(milliseconds)
			c.HandleHeartbeat(0, nil, &test.heartbeat)
		}
		if expected := getTime(test.expectedEndMs); c.heartbeatTime != expected {
			t.Errorf("with %+v the coverage ends at %d, expected %d", test.heartbeat, c.heartbeatTime, expected)
		}
	}
}
