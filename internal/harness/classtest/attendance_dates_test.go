package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// withWallClock is a cluster whose log entries have times.
var withWallClock = clusterOptions{startUnixSeconds: 1_800_000_000}

// requireJoinTime compares the reported join of the student in row with the virtual time expected.
func (c *cluster) requireJoinTime(row int, expected time.Duration) {
	c.t.Helper()
	// A gateway adds this duration to the class's creation time.
	if actual := c.readAttendancePage().Students[row].JoinedAt.Sub(timeline.ClassOrigin); (actual - expected).Abs() > attendanceTolerance {
		c.t.Errorf("the join in row %d is dated %v after the creation, expected %v", row, actual, expected)
	}
}

func TestCoreWithAWrongClockDoesNotDateTheAttendance(t *testing.T) {
	for name, test := range map[string]struct {
		wallClockStep time.Duration
		isFloorCutOff bool
	}{
		"correct clock":                      {},
		"clock ahead":                        {wallClockStep: 3 * time.Hour},
		"clock behind":                       {wallClockStep: -3 * time.Hour},
		"clock ahead without floor control":  {3 * time.Hour, true},
		"clock behind without floor control": {-3 * time.Hour, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, withWallClock)
			c.RunFor(2 * attendance.MaxWallClockSkew)
			c.wallClockStep = test.wallClockStep
			c.setFloorCutOff(test.isFloorCutOff)
			c.join(link.RoleTeacher, "teacher", cleanLink)
			c.RunFor(3 * time.Second)
			c.joinStudents(1, cleanLink)
			expected := c.GetTime()
			c.RunFor(3 * time.Second)
			c.setFloorCutOff(false)
			c.RunFor(attendance.MaxReportDelay)
			c.requireJoinTime(0, expected)
		})
	}
}

func TestCoreWithASlowClockRepeatsNoClassTime(t *testing.T) {
	c := startCluster(t, withWallClock)
	c.wallClockStep = -3 * time.Hour
	early := c.join(link.RoleStudent, "early", cleanLink)
	c.RunFor(20 * time.Second)
	early.host.Call(early.Close)
	c.waitUntil("the cores drop the class", 2*time.Minute, func() bool {
		return c.cores[0].GetStats().ClassCount+c.cores[1].GetStats().ClassCount == 0
	})
	c.restartNodes(firstCore, secondCore)
	// Floor control's first reply follows the teacher's subscription.
	c.setFloorCutOff(true)
	c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(time.Second / 2)
	c.setFloorCutOff(false)
	c.RunFor(attendance.VisitCheckpointInterval)
	c.endClassAndCheckAttendance(map[class.UserID]time.Duration{"early": 0})
}

func TestStepOfTheClassClockMisdatesNoJoin(t *testing.T) {
	c, _ := startClass(t, withWallClock)
	var joinTimes []time.Duration
	for _, step := range []time.Duration{0, time.Hour} {
		c.processes[firstCore].StepClock(step)
		c.RunFor(3 * time.Second)
		joinTimes = append(joinTimes, c.GetTime())
		c.joinStudents(1, cleanLink)[0].allowsEarlyStamps = true
		c.RunFor(attendance.MaxReportDelay)
	}
	for row, expected := range joinTimes {
		c.requireJoinTime(row, expected)
	}
}
