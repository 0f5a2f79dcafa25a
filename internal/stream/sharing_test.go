package stream

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/wire"
)

func TestNodeThatHearsNoPeerStopsItsRepairs(t *testing.T) {
	for _, isNode := range []bool{false, true} {
		p := newPair(netem.Params{Outage: true}, audience, 1)
		session := &p.sender.session
		session.host.IsNode = isNode
		session.AssumeLoss(0.3)
		p.runFor(MaxAudioAge-RepairInterval, func() { p.queueTeacherAudio(0) })
		if count := session.host.Stats.RepairedChunks; (count == 0) != isNode {
			t.Errorf("isNode = %t: %d repairs", isNode, count)
		}
	}
}

func TestBackupSendsItsBacklogWithinItsShareOfTheLink(t *testing.T) {
	const capacityKbps, duration = 800, 400 * time.Millisecond
	p := newPair(cleanLink, audience, 1)
	session := &p.sender.session
	session.Policy.IsBackup = true
	session.AssumeLink(p.sender.getNow(), &wire.Subscription{CapacityKbps: capacityKbps})
	session.Path.AssumePeerOffset(p.sender.getNow(), p.receiver.origin.Sub(p.sender.origin))
	for range 400 {
		session.QueueChunk(StageAudioQueue, wire.AppendFrame(nil, &wire.Frame{Payload: make([]byte, 80)}), p.sender.getNow())
	}
	p.runFor(duration, func() {})
	const headerFactor = 1.1
	limit := headerFactor * float64(capacityKbps*congestion.Kbps*backupShare) * (duration + reservationWindow).Seconds()
	if size := float64(session.host.Stats.SentBytes); size < limit/2 || size > limit {
		t.Errorf("%.0f bytes were sent, expected %.0f to %.0f", size, limit/2, limit)
	}
}

func TestNewParentStartsFromTheChildsMeasurements(t *testing.T) {
	p := newPair(cleanLink, audience, 1)
	session, now := &p.sender.session, p.sender.getNow()
	session.AssumeLink(now, &wire.Subscription{CapacityKbps: 1000, MinRoundTrip: 200 * time.Millisecond, MinDownlinkDelay: -time.Hour})
	session.AssumeEssentialRate(600 * congestion.Kbps)
	roundTrip, budget := session.Path.GetRoundTripTime(), session.GetVideoBudget(now).Rate/congestion.Kbps
	if roundTrip != 200*time.Millisecond || budget < 300 || budget > 400 {
		t.Errorf("round trip %v and video budget %.0f kbit/s, expected 200 ms and 300 to 400", roundTrip, budget)
	}
}
