package bridge

import (
	"fmt"
	"testing"
	"time"

	"github.com/pion/rtp"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/harness/knownbug"
)

func TestSlowlyDrainingBacklogLosesNoSpeech(t *testing.T) {
	const frameCount, stallIndex, stallDuration, catchUpPerFrame = 1000, 200, 600 * time.Millisecond, 2 * time.Millisecond
	var pacer audioPacer
	var err error
	sequencer := packetSequencer{clock: captureClock{clockRate: audioClockRate}}
	sequencer.handle = func(packet *rtp.Packet, clock *captureClock, _ int) {
		if !pacer.scheduleFrame(&client.AudioInput{Capture: clock.getCapture(packet.Timestamp)}) {
			err = fmt.Errorf("frame %d was dropped", packet.SequenceNumber)
		}
	}
	for index := range frameCount {
		now := origin.Add(time.Duration(index) * client.AudioFrameDuration)
		if index >= stallIndex {
			now = now.Add(max(stallDuration-time.Duration(index-stallIndex)*catchUpPerFrame, 0))
		}
		header := rtp.Header{SequenceNumber: uint16(index), Timestamp: uint32(index * 960)}
		sequencer.addPacket(now, &rtp.Packet{Header: header, Payload: []byte{0xfc}})
		sequencer.releasePackets(now)
	}
	knownbug.ExpectFailure(t, "K58", err)
}
