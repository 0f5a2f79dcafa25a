package floor

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// outageRecovery describes what follows an outage from 20 s to 50 s. Every core but the first has run throughout, and reports twice.
type outageRecovery struct {
	reportCount, startSeconds uint32
	logEpoch                  link.LogEpoch
}

// checkOutageIsNoGap returns an error if the report has a gap after recovery.
func checkOutageIsNoGap(t *testing.T, recovery outageRecovery) error {
	s := newTestShard(t)
	for _, seconds := range []uint32{0, 10, 20} {
		s.applyBatchAt(seconds, Batch{Commands: []Command{NewCommand(&core, &class.Request{Kind: class.RequestReadLifecycle})}})
	}
	conditions := Conditions{RuleVersion: CurrentRules, UnixSeconds: creationUnixSeconds + 50, LogEpoch: recovery.logEpoch}
	for _, node := range testRoute.Cores.GetNodes() {
		for sequence := range recovery.reportCount {
			batch := newVisitBatch(sequence+1, 0)
			batch.LogEpoch = recovery.logEpoch
			report := batch.Commands[0].Visits
			report.Through, report.StartSeconds = timeline.ClassOrigin.Add(50*time.Second), recovery.startSeconds
			s.lastIndex++
			err := s.Apply(s.lastIndex, link.Address{Node: node}, AppendConditions(EncodeBody(&batch), conditions), &recordedOutput{})
			if err != nil {
				t.Fatal(err)
			}
			s.applyBatchAt(50, Batch{IsTick: true})
		}
		recovery.reportCount, recovery.startSeconds = availability.ConfirmingReportCount, 0
	}
	s.applyBatchAt(50, newStatusTick(50))
	data := s.applyBatchAt(50, Batch{Read: &FileRead{Class: testRoute.ID, File: FirstAttendanceFile}})[0].Data
	page, err := report.DecodePage(data, creationUnixSeconds)
	if err != nil {
		t.Fatal(err)
	}
	if len(page.Gaps) > 0 {
		return fmt.Errorf("the gaps are %v", page.Gaps)
	}
	return nil
}

func TestOutageIsNoGapOnceEveryCoreHasReportedOnIt(t *testing.T) {
	for name, test := range map[string]struct {
		recovery   outageRecovery
		expectsGap bool
	}{
		"older than the class":      {recovery: outageRecovery{reportCount: 2}},
		"older than the outage":     {recovery: outageRecovery{reportCount: 2, startSeconds: 15}},
		"only a report that waited": {outageRecovery{reportCount: 1}, true},
		"restore":                   {outageRecovery{reportCount: 2, logEpoch: 1}, true},
	} {
		if err := checkOutageIsNoGap(t, test.recovery); (err != nil) != test.expectsGap {
			t.Errorf("%s: the result is %v, expected a gap: %v", name, err, test.expectsGap)
		}
	}
}

// A restarted core cannot tell whether its previous process served a lesson during the outage.
func TestOutageOfAnIdleClassIsAGapIfACoreRestarts(t *testing.T) {
	if checkOutageIsNoGap(t, outageRecovery{reportCount: 2, startSeconds: 45}) == nil {
		t.Error("the report has no gap, expected one for the outage")
	}
}
