package mesh

import (
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
)

func TestBulkMessageOutlastsARetransmissionTimeout(t *testing.T) {
	cluster := newTestCluster(t)
	receiver := cluster.startReceiver(anyPort)
	stallOnce := sync.OnceFunc(func() { time.Sleep(2 * (reminderDelay + minReportTimeout)) })
	sender := cluster.startSender(startProxy(t, receiver.GetAddress(), func(size int) bool {
		if size > MaxOrderedSize/2 {
			stallOnce()
		}
		return false
	}))
	sender.GetPort(0).Send(link.Address{Node: 2}, make([]byte, 16*MaxOrderedSize))
	waitUntil(t, "the message arrives", func() bool { return len(receiver.deliveries) > 0 })
}

func TestOversizedMessageIsLogged(t *testing.T) {
	var output strings.Builder
	sender := requireValue(Listen(Config{ListenAddress: anyPort, Logger: slog.New(slog.NewTextHandler(&output, nil))}))
	defer sender.Close()
	sender.GetPort(0).Send(link.Address{Node: 2}, make([]byte, MaxMessageSize+1))
	if text := output.String(); !strings.Contains(text, "level=ERROR") || !strings.Contains(text, "peer=2 port=0 size=268435457") {
		t.Errorf("log = %q, expected an error with the peer and the size", text)
	}
}
