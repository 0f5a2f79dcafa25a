package mesh

import (
	"sync"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
)

func TestBulkMessageOutlastsARetransmissionTimeout(t *testing.T) {
	cluster := newTestCluster(t)
	receiver := cluster.startReceiver(anyPort)
	stallOnce := sync.OnceFunc(func() { time.Sleep(2 * silenceTimeout) })
	sender := cluster.startSender(startProxy(t, receiver.GetAddress(), func(size int) bool {
		if size > MaxOrderedSize/2 {
			stallOnce()
		}
		return false
	}))
	sender.GetPort(0).Send(link.Address{Node: 2}, make([]byte, 16*MaxOrderedSize))
	waitUntil(t, "the message arrives", func() bool { return len(receiver.deliveries) > 0 })
}
