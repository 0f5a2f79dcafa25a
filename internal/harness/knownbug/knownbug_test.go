package knownbug

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyAnAssertionThatHoldsFailsTheTest(t *testing.T) {
	for err, expected := range map[error]bool{nil: true, errors.New("wrong answer"): false} {
		recorder := &failureRecorder{TB: t}
		if ExpectFailure(recorder, "example", err); recorder.hasFailed != expected {
			t.Errorf("with error %v the test failed: %v, expected %v", err, recorder.hasFailed, expected)
		}
	}
}
