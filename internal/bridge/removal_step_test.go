package bridge

import (
	"errors"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/timeline"
)

func TestRemovalHoldsBetweenAJumpOfTheGatewaysClockAndTheNextStatus(t *testing.T) {
	f := &feed{}
	f.model.State.Exclusions = class.Exclusions{"student": {Since: timeline.ClassOrigin}}
	v := &viewer{session: &session{owner: owner{user: "student"}}, isStudent: true}
	f.exchangeStatus(fixedStatus{Position: timeline.ClassOrigin.Add(time.Second)})
	if err := f.checkExclusion(v); !errors.Is(err, errRemoved) {
		t.Fatalf("before the jump the error is %v, expected %v", err, errRemoved)
	}
	// An earlier positionAt is equivalent to a forward jump of client.ReadClock.
	f.positionAt = f.positionAt.Add(-time.Hour)
	var err error
	if f.checkExclusion(v) == nil {
		err = errors.New("the student is admitted a second after the removal")
	}
	knownbug.ExpectFailure(t, "K269", err)
}
