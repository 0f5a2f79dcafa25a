package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/link"
)

func TestClassOfFormat3HasAGapAfterARestoreButNotAfterAnUpgrade(t *testing.T) {
	for logEpoch := range link.LogEpoch(2) {
		s := newTestShard(t)
		applyEntry := func(batch Batch, conditions Conditions) {
			s.lastIndex++
			err := s.Apply(s.lastIndex, link.Address{Node: 1}, AppendConditions(EncodeBody(&batch), conditions), &recordedOutput{})
			if err != nil {
				t.Fatal(err)
			}
		}
		schedule := []Command{NewCommand(&core, &class.Request{Kind: class.RequestSchedule})}
		applyEntry(Batch{Commands: schedule}, Conditions{RuleVersion: replicated.RulesOfFormat3})
		s.applyBatchAt(100, Batch{IsTick: true})
		applyEntry(Batch{Commands: schedule, LogEpoch: logEpoch},
			Conditions{RuleVersion: CurrentRules, UnixSeconds: creationUnixSeconds + 101, LogEpoch: logEpoch})
		data := s.applyBatchAt(101, Batch{Read: &FileRead{Class: testRoute.ID, File: FirstAttendanceFile}})[0].Data
		if page, err := report.DecodePage(data, creationUnixSeconds); err != nil || (len(page.Gaps) > 0) != (logEpoch != 0) {
			t.Errorf("in log epoch %d, the gaps are %v with error %v", logEpoch, page.Gaps, err)
		}
	}
}
