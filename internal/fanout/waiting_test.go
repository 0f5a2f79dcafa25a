package fanout

import (
	"testing"

	"zuhra.academy/classroom/internal/link"
)

func TestFullServerAdmitsOnlyForLastingRoomOrADeparture(t *testing.T) {
	for name, test := range map[string]struct {
		loads                        [2]link.Load
		departedCount, expectedCount int
	}{
		"lasting room":        {[2]link.Load{{IdleShare: 0.3}, {IdleShare: 0.3}}, 0, 50},
		"varying idle time":   {[2]link.Load{{IdleShare: 0}, {IdleShare: 0.3}}, 0, 0},
		"queue of handshakes": {[2]link.Load{{IdleShare: 0.3, HandshakeWait: sheddingHandshakeWait}, {IdleShare: reservedIdleShare}}, 0, 0},
		"departures":          {[2]link.Load{{IdleShare: 0.15}, {IdleShare: 0.15}}, 7, 7},
	} {
		w := waitingList{servedCount: 1000 - test.departedCount, slotCount: 1000, waitingCount: 50}
		for range w.waitingCount {
			w.subscribers = append(w.subscribers, &Subscriber{service: service{isWaiting: true}})
		}
		admittedCount := 0
		for index := range 40 {
			w.serveOldest(test.loads[index%2], func(*Subscriber) { admittedCount++ })
		}
		if admittedCount != test.expectedCount {
			t.Errorf("%s: %d viewers were admitted, expected %d", name, admittedCount, test.expectedCount)
		}
	}
}
