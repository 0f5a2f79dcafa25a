package load

import (
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
)

func TestReportNamesTheWaiversOfItsEnforcedTargets(t *testing.T) {
	checks := []check.Check{{Target: "T9", Enforced: true, Verdict: check.Pass}, {Target: "T19", Verdict: check.Pass}}
	var output strings.Builder
	if err := newReport(&scenario.Scenario{}, checks, actor.Counters{}, nil).PrintTable(&output, false); err != nil {
		t.Fatal(err)
	}
	if text := output.String(); !strings.Contains(text, "unchecked: T9: ") || strings.Contains(text, "unchecked: T19") {
		t.Errorf("expected the waiver of T9 alone in:\n%s", text)
	}
}
