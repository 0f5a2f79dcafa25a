package mesh

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// measureSilence runs a connection in virtual time. The peer answers each reminder after the next of delays, and none after the last.
// The result is the number of reports that arrived before
// the connection counted as silent, and the time from the last of them until then.
func measureSilence(t *testing.T, delays ...time.Duration) (reportCount int, silence time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t)
		sender := cluster.listenNode(1, cluster.authority, anyPort, anyPort)
		receiver := cluster.listenNode(2, cluster.authority, anyPort, anyPort)
		clientEnd, serverEnd := net.Pipe()
		client, server := tls.Client(clientEnd, sender.newTLSConfig("")), tls.Server(serverEnd, receiver.newTLSConfig(""))
		go func() { _, _ = io.Copy(io.Discard, server) }() // It ends with the connection.
		requireValue(0, client.Handshake())
		peer := &peerSender{mesh: sender.Mesh, capacity: orderedQueueSize, wake: make(chan struct{}, 1)}
		connection := peer.startOutbound(t.Context(), client)
		defer connection.closeConnection()
		silent := make(chan bool, 1)
		go func() { silent <- errors.Is(connection.waitForSilence(), errSilent) }()
		reportedAt := time.Now()
		for {
			// One write follows each report at once, and is too early to cause the next report. Only the reminder does.
			peer.enqueue(message{payload: []byte{1}})
			var reportDue <-chan time.Time
			if reportCount < len(delays) {
				reportDue = time.After(reminderDelay + delays[reportCount])
			}
			select {
			case <-silent:
				silence = time.Since(reportedAt)
				return
			case <-reportDue:
				requireValue(server.Write([]byte{0}))
				synctest.Wait()
				reportCount, reportedAt = reportCount+1, time.Now()
			}
		}
	})
	return reportCount, silence
}

func TestTimeoutFollowsThePeersDelays(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		delays     []time.Duration
		maxSilence time.Duration
	}{
		"a fast peer":                     {[]time.Duration{10 * ms, 10 * ms}, 1200 * ms},
		"a first stall in another region": {[]time.Duration{10 * ms, 600 * ms}, 1700 * ms},
		"a peer that becomes slower":      {[]time.Duration{400 * ms, 750 * ms, 1400 * ms, 10 * ms, 1900 * ms}, 2500 * ms},
		"a peer that has recovered":       {append([]time.Duration{600 * ms}, make([]time.Duration, 10)...), 1200 * ms},
	} {
		if reportCount, silence := measureSilence(t, test.delays...); reportCount != len(test.delays) || silence > test.maxSilence {
			t.Errorf("%s: silent %v after report %d, expected at most %v after report %d",
				name, silence, reportCount, test.maxSilence, len(test.delays))
		}
	}
}
