package gateway

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

func TestErasureOfAVoiceIsRepeatedInAClassThatTheDirectoryAdoptsLater(t *testing.T) {
	stored := erasedClass{record: directory.ClassRecord{Name: "physics", Ended: true}, findings: recording.Findings{IsInContent: true}}
	runLedgerTest(t, stored, func(t *testing.T, c *ledgerCluster) {
		requireValue(c.requestErasure(t, (*Gateway).eraseStudent))
		setRecord := func(name string, route link.ClassRoute) {
			c.stores.accessClass(1, func(restored *erasedClass) {
				*restored = erasedClass{record: directory.ClassRecord{Name: name, Route: route, Ended: true}}
			})
		}
		// The restored directory has only another class.
		setRecord("other", link.ClassRoute{ID: 2})
		c.logEpoch.Add(1)
		time.Sleep(time.Second)
		setRecord("lost-1", link.ClassRoute{ID: 1})
		time.Sleep(erasureRetryInterval)
		c.stores.accessClass(1, func(adopted *erasedClass) {
			if !adopted.isVoiceErased {
				t.Error("the adopted class's recording has the student's voice")
			}
		})
	})
}
