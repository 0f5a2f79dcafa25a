package transport

import (
	"bytes"
	"sync/atomic"
	"testing"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func TestStreamResumesAtANewAddressBeforeItIsProved(t *testing.T) {
	server := startServer(t, ServerConfig{})
	client := startFilteredClient(t, func(_ bool, datagram []byte) bool { return len(datagram) != challengeSize })
	dialed, accepted := client.connectTo(t, server)
	sendDatagrams(t, dialed, []byte("first"))
	server.events.expectDatagram(t, []byte("first"))
	callOnLoop(t, dialed.endpoint, func() {
		if err := dialed.endpoint.Rebind(); err != nil {
			t.Error(err)
		}
	})
	sendDatagrams(t, dialed, []byte("moved"))
	server.events.expectDatagram(t, []byte("moved"))
	sendDatagrams(t, accepted, []byte("audio"))
	client.events.expectDatagram(t, []byte("audio"))
	if count := server.GetStats().Migrations; count != 0 {
		t.Errorf("%d migrations without a response, expected 0", count)
	}
}

func TestAddressChangeEndsAHandshakeAtOnce(t *testing.T) {
	server := startServer(t, ServerConfig{})
	var isHelloAnswered atomic.Bool
	answered := make(chan struct{})
	client := startFilteredClient(t, func(isOutbound bool, datagram []byte) bool {
		isServerFlight := !isOutbound && classifyPacket(datagram) == packetDTLS
		if isServerFlight && !isHelloAnswered.Swap(true) {
			close(answered)
		}
		return !isServerFlight
	})
	target, _ := server.issueTicket(getFingerprint(client.certificate))
	endpoint := client.dialTarget(target, DialConfig{})
	<-answered
	callOnLoop(t, endpoint, func() {
		endpoint.firstConnection.setup.deadline = timeline.Never
		if err := endpoint.Rebind(); err != nil {
			t.Error(err)
		}
	})
	client.events.expectEvent(t, eventClose)
}

func TestPacketFromAnotherAddressDoesNotStopAnActiveStream(t *testing.T) {
	var log packetLog
	var isHeld atomic.Bool
	server := startServer(t, ServerConfig{})
	client := startFilteredClient(t, func(isOutbound bool, datagram []byte) bool {
		if isHeld.Load() {
			log.recordPacket(isOutbound, datagram)
			return false
		}
		return true
	})
	dialed, accepted := client.connectTo(t, server)
	sendDatagrams(t, dialed, []byte("first"))
	server.events.expectDatagram(t, []byte("first"))
	isHeld.Store(true)
	sendDatagrams(t, dialed, []byte("diverted"))
	callOnLoop(t, dialed.endpoint, client.flushBatch)
	writePacket(t, dialRaw(t, server.address), log.getPacket(packetSRTP))
	server.events.expectDatagram(t, []byte("diverted"))
	isHeld.Store(false)
	sendDatagrams(t, dialed, []byte("next"))
	server.events.expectDatagram(t, []byte("next"))
	sendDatagrams(t, accepted, []byte("audio"))
	client.events.expectDatagram(t, []byte("audio"))
}

// A client that cannot read what arrives at its new address is in the position of one that forges it.
func TestUnprovenAddressGetsOnlyItsBudget(t *testing.T) {
	var isDeaf atomic.Bool
	var sentSize, receivedSize atomic.Int64
	server := startServer(t, ServerConfig{WorkerCount: 2})
	client := startFilteredClient(t, func(isOutbound bool, datagram []byte) bool {
		if isDeaf.Load() && isOutbound {
			sentSize.Add(int64(len(datagram)))
		} else if isDeaf.Load() {
			receivedSize.Add(int64(len(datagram)))
			return false
		}
		return true
	})
	dialed, accepted := client.connectTo(t, server)
	sendDatagrams(t, dialed, []byte("first"))
	server.events.expectDatagram(t, []byte("first"))
	callOnLoop(t, dialed.endpoint, func() {
		isDeaf.Store(true)
		if err := dialed.endpoint.Rebind(); err != nil {
			t.Error(err)
		}
	})
	for index := range byte(50) {
		sendDatagrams(t, dialed, link.AnswerChallenge(link.NewChallenge(link.ProbeNonce{index})), []byte{index})
		server.events.expectDatagram(t, []byte{index})
		sendDatagrams(t, accepted, bytes.Repeat([]byte{index}, link.MaxDatagramSize))
	}
	waitUntil(t, "a challenge has arrived", func() bool { return receivedSize.Load() > 0 })
	if count := server.GetStats().Migrations; count != 0 || receivedSize.Load() > amplificationFactor*sentSize.Load() {
		t.Errorf("%d migrations, and %d bytes to an address that sent %d", count, receivedSize.Load(), sentSize.Load())
	}

	isDeaf.Store(false)
	waitUntil(t, "the server has migrated", func() bool {
		sendDatagrams(t, dialed, []byte("ping"))
		return server.GetStats().Migrations == 1
	})
	sendDatagrams(t, accepted, []byte("proved"))
	client.events.expectDatagram(t, []byte("proved"))
}

func TestLostChallengeIsRepeatedWithoutAPacketFromThePeer(t *testing.T) {
	var passesChallenges atomic.Bool
	server := startServer(t, ServerConfig{})
	client := startFilteredClient(t, func(isOutbound bool, datagram []byte) bool {
		if len(datagram) == challengeSize {
			return passesChallenges.Load()
		}
		// A keepalive would cause a challenge too.
		return !isOutbound || !passesChallenges.Load()
	})
	dialed, accepted := client.connectTo(t, server)
	sendDatagrams(t, dialed, []byte("first"))
	server.events.expectDatagram(t, []byte("first"))
	callOnLoop(t, dialed.endpoint, func() {
		if err := dialed.endpoint.Rebind(); err != nil {
			t.Error(err)
		}
	})
	moved := bytes.Repeat([]byte{1}, link.MaxDatagramSize)
	sendDatagrams(t, dialed, moved)
	server.events.expectDatagram(t, moved)
	// The first challenges precede this datagram, so the filter has dropped them once it arrives.
	sendDatagrams(t, accepted, []byte("audio"))
	client.events.expectDatagram(t, []byte("audio"))
	passesChallenges.Store(true)
	waitUntil(t, "the server has migrated", func() bool {
		sendDatagrams(t, accepted, []byte("audio"))
		return server.GetStats().Migrations == 1
	})
}
