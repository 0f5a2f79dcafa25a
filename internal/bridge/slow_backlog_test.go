package bridge

import (
	"fmt"
	"testing"
	"time"

	"github.com/pion/rtp"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/participant/playout"
)

// checkBacklog stalls an uplink, which then delivers once in each burstInterval. Each frame is catchUpPerFrame less late.
func checkBacklog(stallDuration, catchUpPerFrame, burstInterval time.Duration) (err error) {
	const frameCount, stallIndex = 1000, 200
	var pacer audioPacer
	var now client.Instant
	getSendTime := func(index int) client.Instant { return origin.Add(time.Duration(index) * client.AudioFrameDuration) }
	sequencer := packetSequencer{clock: captureClock{clockRate: audioClockRate}}
	sequencer.handle = func(packet *rtp.Packet, clock *captureClock, _ int) {
		if !pacer.scheduleFrame(&client.AudioInput{Capture: clock.getCapture(packet.Timestamp)}) ||
			now.Sub(getSendTime(int(packet.SequenceNumber))) > playout.MaxDelay {
			err = fmt.Errorf("frame %d was lost after a stall of %v, with %v a frame and bursts of %v", packet.SequenceNumber,
				stallDuration, catchUpPerFrame, burstInterval)
		}
	}
	for index := range frameCount {
		if now = getSendTime(index); index >= stallIndex {
			stallEnd := getSendTime(stallIndex).Add(stallDuration)
			elapsed := time.Duration(index-stallIndex) * (client.AudioFrameDuration - catchUpPerFrame)
			now = max(now, stallEnd.Add(elapsed.Truncate(burstInterval)))
		}
		header := rtp.Header{SequenceNumber: uint16(index), Timestamp: uint32(index * 960)}
		sequencer.releasePackets(now)
		sequencer.addPacket(now, &rtp.Packet{Header: header, Payload: []byte{0xfc}})
		sequencer.releasePackets(now)
	}
	return err
}

func TestSlowlyDrainingBacklogLosesNoSpeech(t *testing.T) {
	for _, stallMs := range []time.Duration{300, 450, 600, 800} {
		for _, catchUpMs := range []time.Duration{2, 5, 7, 10, 20} {
			for _, burstMs := range []time.Duration{0, 40, 60, 120} {
				if err := checkBacklog(stallMs*1e6, catchUpMs*1e6, burstMs*1e6); err != nil {
					t.Error(err)
				}
			}
		}
	}
}

func TestLongBacklogLosesNoSpeech(t *testing.T) {
	knownbug.ExpectFailure(t, "K58", checkBacklog(950*time.Millisecond, 2*time.Millisecond, 0))
}

func TestCaptureClockStepsAfterAShortPause(t *testing.T) {
	const pauseIndex, pauseDuration = 100, 600 * time.Millisecond
	clock := captureClock{clockRate: audioClockRate}
	for index := range 2 * pauseIndex {
		sincePause := time.Duration(index-pauseIndex) * client.AudioFrameDuration
		now := origin.Add(time.Minute + sincePause + time.Duration(index/pauseIndex)*pauseDuration)
		clock.addArrival(now, uint32(index*960))
		lateness := now.Sub(clock.getCapture(uint32(index * 960)))
		if !clock.decideStep(now) || sincePause >= backlogStepDelay && lateness > 0 {
			t.Fatalf("%v after the pause a packet waits, or is %v late", sincePause, lateness)
		}
	}
}

// A track that returned slowly would trail the other one, whose packets were not late.
func TestCaptureClockReturnsAtOnceAfterADelayHasEnded(t *testing.T) {
	for _, delayMs := range []time.Duration{500, 900} {
		clock := captureClock{clockRate: audioClockRate}
		for index := range 500 {
			sentAt := origin.Add(time.Duration(index) * client.AudioFrameDuration)
			now := max(sentAt, origin.Add(5500*time.Millisecond+delayMs*1e6))
			if index < 200 {
				now = sentAt
			} else if index < 275 {
				now = sentAt.Add(delayMs * 1e6)
			}
			clock.addArrival(now, uint32(index*960))
			if lateness := clock.getCapture(uint32(index * 960)).Sub(sentAt); index > 200 && now == sentAt && lateness > 0 {
				t.Fatalf("after a delay of %d ms, packet %d is dated %v late", delayMs, index, lateness)
			}
		}
	}
}

// ffmpeg's -re sends the first half second at once, and the packets of any encoder wait while the gateway joins the class.
func TestInitialBurstLosesNoSpeechAndLeavesNoDelay(t *testing.T) {
	const frameCount = 1500
	for _, burstMs := range []time.Duration{0, 100, 500, 900, 1300} {
		var pacer audioPacer
		var now client.Instant
		var sentCount, playedCount int
		getSendTime := func(index int) client.Instant {
			return origin.Add(max(time.Duration(index)*client.AudioFrameDuration-burstMs*1e6, 0))
		}
		sequencer := packetSequencer{clock: captureClock{clockRate: audioClockRate}}
		sequencer.handle = func(packet *rtp.Packet, clock *captureClock, _ int) {
			input := client.AudioInput{Capture: clock.getCapture(packet.Timestamp)}
			if pacer.scheduleFrame(&input) && now.Sub(input.Capture).Abs() < 100*time.Millisecond {
				playedCount++
			}
		}
		for now = origin; now <= getSendTime(frameCount-1); now = now.Add(pollInterval) {
			for ; sentCount < frameCount && getSendTime(sentCount) <= now; sentCount++ {
				header := rtp.Header{SequenceNumber: uint16(sentCount), Timestamp: uint32(sentCount * 960)}
				sequencer.addPacket(now, &rtp.Packet{Header: header, Payload: []byte{0xfc}})
				sequencer.releasePackets(now)
			}
			sequencer.releasePackets(now)
		}
		var err error
		if delay := pacer.lastCapture.Sub(getSendTime(frameCount - 1)); playedCount != frameCount || delay != 0 {
			err = fmt.Errorf("after a burst of %d ms, %d of %d frames play, the last %v late", burstMs, playedCount, frameCount, delay)
		}
		if burstMs > 1000 {
			knownbug.ExpectFailure(t, "K58", err)
		} else if err != nil {
			t.Error(err)
		}
	}
}
