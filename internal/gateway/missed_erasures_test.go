package gateway

import (
	"context"
	"errors"
	"os"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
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

func TestGatewayThatCannotStoreItsLedgerIndexesEveryCopiedEntry(t *testing.T) {
	const entryCount = 2*ledgerBatchLength + 1
	for name, test := range map[string]struct{ isNew, isUnreadable bool }{
		"new entries, unwritable ledger": {true, false}, "whole ledger, unwritable ledger": {false, false},
		"new entries, unreadable ledger": {true, true}, "whole ledger, unreadable ledger": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			runLedgerTest(t, erasedClass{}, func(t *testing.T, c *ledgerCluster) {
				synctest.Wait()
				sender, receiver := c.gateways[0], &c.gateways[1].erasures
				requireValue(0, os.RemoveAll(receiver.directory))
				if test.isUnreadable {
					requireValue(0, os.WriteFile(receiver.directory, nil, 0o600))
				} else {
					// A dangling symbolic link lists as an empty ledger and fails every write, also for root.
					requireValue(0, os.Symlink(receiver.directory+".missing", receiver.directory))
				}
				addLedgerEntries(sender, entryCount)
				startedAt := time.Now()
				if test.isNew {
					sender.copyNewLedgerEntries(t.Context())
				} else {
					sender.synchronizeLedgers(t.Context(), true)
				}
				files, _ := receiver.listFiles()
				if indexedCount := len(receiver.listClassEntries(1)); indexedCount != entryCount || len(files) > 0 {
					t.Errorf("%d entries are indexed and %d stored, expected %d and 0", indexedCount, len(files), entryCount)
				}
				if duration := time.Since(startedAt); duration > 0 {
					t.Errorf("the copy took %v, expected no delay", duration)
				}
			})
		})
	}
}

func TestUnresponsiveGatewayDelaysAnErasureByOneQueryTimeout(t *testing.T) {
	runLedgerTest(t, erasedClass{}, func(t *testing.T, c *ledgerCluster) {
		sender := &Gateway{config: c.gateways[0].config, erasures: erasureLedger{directory: t.TempDir()}}
		sender.layout.Store(c.gateways[0].layout.Load())
		sender.config.QueryNode = func(ctx context.Context, _ link.NodeID, _ status.Query) (*status.Report, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		addLedgerEntries(sender, ledgerBatchLength+1)
		startedAt := time.Now()
		sender.copyNewLedgerEntries(t.Context())
		if duration := time.Since(startedAt); duration != queryTimeout {
			t.Errorf("the copy took %v, expected %v", duration, queryTimeout)
		}
	})
}

// addLedgerEntries adds the erasures of entryCount students from class 1 to the ledger of gateway.
func addLedgerEntries(gateway *Gateway, entryCount int) {
	for index := range entryCount {
		digest := floor.ComputeUserDigest(1, class.UserID(strconv.Itoa(index)))
		requireValue(0, gateway.erasures.addEntry(ledgerEntry{Route: link.ClassRoute{ID: 1}, Digest: digest}))
	}
}
