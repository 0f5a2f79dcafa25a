package kernel_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/sim/kernel"
)

func TestRunWhoseTimeStandsStillPanics(t *testing.T) {
	k := kernel.New(1)
	var repeatAction func()
	repeatAction = func() { k.Schedule(time.Second, repeatAction) }
	repeatAction()
	defer func() {
		if cause := fmt.Sprint(recover()); !strings.Contains(cause, "stands still at 1s") {
			t.Errorf("panic = %s, expected one that names the standstill at 1s", cause)
		}
	}()
	k.RunUntil(2 * time.Second)
}
