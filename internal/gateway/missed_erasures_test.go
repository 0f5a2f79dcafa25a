package gateway

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/harness/knownbug"
)

// runMissedErasureTest erases a student while the second gateway is down, and restores a backup that has the student in memory.
func runMissedErasureTest(t *testing.T, test func(t *testing.T, c *ledgerCluster, isStudentServed func() bool)) {
	runLedgerTest(t, erasedClass{record: directory.ClassRecord{Ended: true}, hasRow: true}, func(t *testing.T, c *ledgerCluster) {
		synctest.Wait()
		c.isSecondDown.Store(true)
		requireValue(c.requestErasure(t, (*Gateway).eraseStudent))
		var record directory.ClassRecord
		c.stores.accessClass(1, func(restored *erasedClass) {
			restored.isCommitted, restored.acceptsReports, restored.isInEvents, record = false, true, true, restored.record
		})
		c.logEpoch.Add(1)
		test(t, c, func() bool {
			page, err := c.gateways[1].readAttendancePage(t.Context(), record, 0)
			if err != nil && !isUnavailable(err) {
				t.Fatal(err)
			}
			return len(page.Students) > 0
		})
	})
}

func TestReturningGatewayGetsMissedErasuresWithinASecond(t *testing.T) {
	for _, outage := range []time.Duration{0, 10 * time.Second, ledgerCopyInterval + 10*time.Second} {
		runMissedErasureTest(t, func(t *testing.T, c *ledgerCluster, isStudentServed func() bool) {
			time.Sleep(outage)
			c.isSecondDown.Store(false)
			time.Sleep(time.Second)
			if synctest.Wait(); isStudentServed() {
				t.Errorf("the erased student is served a second after an outage of %v", outage)
			}
		})
	}
}

func TestStartingGatewayCopiesItsLedgerAtOnce(t *testing.T) {
	runMissedErasureTest(t, func(t *testing.T, c *ledgerCluster, isStudentServed func() bool) {
		c.isSecondDown.Store(false)
		restarted := &Gateway{config: c.gateways[0].config, erasures: erasureLedger{directory: c.gateways[0].erasures.directory}}
		restarted.layout.Store(c.gateways[0].layout.Load())
		go restarted.copyLedger(t.Context())
		if synctest.Wait(); isStudentServed() {
			t.Error("the erased student is served after the start of a gateway that has the erasure")
		}
	})
}

// isSecondDown fails only the queries of the first gateway, as its death does.
func TestGatewayThatMissedAnErasureServesNoErasedStudent(t *testing.T) {
	runMissedErasureTest(t, func(t *testing.T, _ *ledgerCluster, isStudentServed func() bool) {
		time.Sleep(2 * ledgerCopyInterval)
		var err error
		if isStudentServed() {
			err = errors.New("the erased student is served while no gateway with the erasure is reachable")
		}
		knownbug.ExpectFailure(t, "K382", err)
	})
}
