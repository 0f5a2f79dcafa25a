package stream

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/wire"
)

// Nothing arrives, so no acknowledgement ends the copies.
func TestCopiesOfAnEventNearItsDeadlineAreBounded(t *testing.T) {
	p := newPair(netem.Params{Outage: true}, audience, 1)
	session := &p.sender.session
	session.AssumeLoss(0.3)
	origin := p.sender.getNow().Add(-audienceDelay + 300*time.Millisecond)
	session.QueueChunk(EventQueue, wire.AppendBody(nil, wire.ChunkEvent, make([]byte, 100)), origin)
	p.runFor(400*time.Millisecond, func() {})
	if count := session.host.Stats.RepairedChunks; count < 3 || count > 8 {
		t.Errorf("%d copies in 20 flushes, expected 3 to 8", count)
	}
}

func TestOverdueAudioIsRepairedUntilItExpires(t *testing.T) {
	for _, test := range []struct {
		age        time.Duration
		isExpected bool
	}{{700 * time.Millisecond, true}, {MaxAudioAge, false}} {
		p := newPair(cleanLink, Policy{Delay: 275 * time.Millisecond, IsUrgent: true}, 1)
		p.sender.session.AssumeLoss(0.3)
		p.sender.setOutage(0, 100*time.Millisecond)
		isReceived := false
		p.receiver.handle = func(*wire.Chunk) { isReceived = true }
		p.sender.session.QueueChunk(StageAudioQueue, wire.AppendFrame(nil, &wire.Frame{}), p.sender.getNow().Add(-test.age))
		if p.runFor(200*time.Millisecond, func() {}); isReceived != test.isExpected {
			t.Errorf("age %v: isReceived = %t within 100 ms of a blackout's end, expected %t", test.age, isReceived, test.isExpected)
		}
	}
}

func TestSilentAndHeldFramesOfStudentsAreNotRepaired(t *testing.T) {
	p := newPair(cleanLink, audience, 1)
	p.sender.setOutage(0, 100*time.Millisecond)
	received := map[uint32]bool{}
	p.receiver.handle = func(chunk *wire.Chunk) { received[chunk.Frame.Sequence] = true }
	session, student := &p.sender.session, wire.StreamID{Slot: 1}
	session.QueueChunk(TeacherAudioQueue, wire.AppendFrame(nil, &wire.Frame{Silent: true}), p.sender.getNow())
	for sequence := uint32(1); sequence <= 3; sequence++ {
		frame := wire.Frame{Stream: student, Sequence: sequence, Silent: sequence == 1}
		session.QueueAudio(StageAudioQueue, wire.AppendFrame(nil, &frame), p.sender.getNow(), frame.IsSentOnce())
	}
	session.CancelHeldAudio([]wire.HeldAudio{{Slot: 1, Largest: 2, Mask: 0b101}})
	if p.runFor(time.Second, func() {}); len(received) != 2 || !received[0] || !received[3] {
		t.Errorf("received the sequence numbers %v, expected 0 and 3", received)
	}
}

func TestAbsentPeerGetsEachFrameOnce(t *testing.T) {
	p := newPair(netem.Params{Outage: true}, audience, 1)
	session := &p.sender.session
	session.AssumeLoss(0.3)
	queueAudio := func() {
		session.QueueChunk(TeacherAudioQueue, wire.AppendFrame(nil, &wire.Frame{}), p.sender.getNow())
	}
	p.runFor(MaxAudioAge+RepairInterval, queueAudio)
	countBefore := session.host.Stats.RepairedChunks
	if p.runFor(2*time.Second, queueAudio); countBefore == 0 || session.host.Stats.RepairedChunks != countBefore {
		t.Errorf("%d repairs in the first second and %d in all, expected no later one", countBefore, session.host.Stats.RepairedChunks)
	}
}

// runAudio sends the teacher's audio for duration. It returns the share of frames that miss delay, and the copies per frame.
func runAudio(params netem.Params, policy Policy, seed uint64, duration time.Duration) (missShare, copyCount float64) {
	const warmupCount = 250
	p := newPair(params, policy, seed)
	session, sequence, onTime := &p.sender.session, uint32(0), map[uint32]bool{}
	session.Path.AssumeCapacity(2000 * congestion.Kbps)
	p.receiver.handle = func(chunk *wire.Chunk) {
		if index := chunk.Frame.Sequence; index >= warmupCount && p.now-time.Duration(index)*wire.AudioFrameDuration <= policy.Delay {
			onTime[index] = true
		}
	}
	p.runFor(duration, func() {
		p.queueTeacherAudio(sequence)
		sequence++
	})
	p.runFor(time.Second, nil)
	return 1 - float64(len(onTime))/float64(sequence-warmupCount), 1 + float64(session.host.Stats.RepairedChunks)/float64(sequence)
}

func TestCopiesFollowTheDeadlineTheLossAndTheBursts(t *testing.T) {
	const delay = 50 * time.Millisecond
	stage := Policy{Delay: 200 * time.Millisecond, IsUrgent: true}
	for name, test := range map[string]struct {
		params                     netem.Params
		policy                     Policy
		maxMissShare, maxCopyCount float64
	}{
		"clean audience":       {netem.Params{Delay: delay, LossRate: 0.005}, audience, 0, 1.05},
		"independent audience": {netem.Params{Delay: delay, LossRate: 0.4}, audience, 0.0002, 2.1},
		"bursty audience":      {netem.Params{Delay: delay, BurstLossRate: 0.3}, audience, 0.001, 3},
		"clean stage":          {netem.Params{Delay: delay, LossRate: 0.005}, stage, 0, 3},
		"independent stage":    {netem.Params{Delay: delay, LossRate: 0.3}, stage, 0.001, 7},
	} {
		missShare, copyCount := runAudio(test.params, test.policy, 1, 4*time.Minute)
		if missShare > test.maxMissShare || copyCount > test.maxCopyCount {
			t.Errorf("%s: missShare = %.4f with %.2f copies per frame, expected at most %.4f with %.2f",
				name, missShare, copyCount, test.maxMissShare, test.maxCopyCount)
		}
		t.Logf("%s: missShare = %.4f with %.2f copies per frame", name, missShare, copyCount)
	}
}

func TestBurstDurationIsMeasured(t *testing.T) {
	for expected, params := range map[time.Duration]netem.Params{0: {LossRate: 0.3}, 80 * time.Millisecond: {BurstLossRate: 0.3}} {
		p := newPair(params, audience, 1)
		p.runFor(time.Minute, func() { p.sender.session.QueuePing(0) })
		if duration := p.sender.session.Path.GetBurstDuration(); (duration - expected).Abs() > 25*time.Millisecond {
			t.Errorf("GetBurstDuration() = %v, expected %v", duration, expected)
		}
	}
}

func TestIndependentLossIsRecognizedWithinTwoSeconds(t *testing.T) {
	for seed := range uint64(10) {
		p := newPair(netem.Params{LossRate: 0.3}, audience, seed)
		p.sender.session.AssumeLoss(0.3)
		p.runFor(2*time.Second, func() { p.sender.session.QueuePing(repeatedProbeSize) })
		if duration := p.sender.session.Path.GetBurstDuration(); duration != 0 {
			t.Errorf("seed %d: GetBurstDuration() = %v, expected 0", seed, duration)
		}
	}
}

// A backup sends no speculative copies, so each repair follows from a report or a timeout.
func TestOnlyAnOutageTowardTheReceiverCausesRepairs(t *testing.T) {
	const start, end = time.Second, 1200 * time.Millisecond
	for _, isTowardReceiver := range []bool{true, false} {
		p := newPair(netem.Params{Delay: 20 * time.Millisecond}, Policy{Delay: audienceDelay, IsBackup: true}, 1)
		p.sender.session.AssumeLoss(0.3)
		p.receiver.session.AssumeLoss(0.3)
		if isTowardReceiver {
			p.sender.setOutage(start, end)
		} else {
			p.receiver.setOutage(start, end)
		}
		p.runFor(end, func() { p.queueTeacherAudio(uint32(p.now / wire.AudioFrameDuration)) })
		if count := p.sender.session.host.Stats.RepairedChunks; (count >= 4) != isTowardReceiver || !isTowardReceiver && count > 0 {
			t.Errorf("isTowardReceiver = %t: %d repairs during the outage", isTowardReceiver, count)
		}
	}
}
