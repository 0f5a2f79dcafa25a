package stream

import (
	"bytes"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

type delivery struct {
	at       time.Duration
	datagram []byte
}

// endpoint is one Session with its Network and Handler.
type endpoint struct {
	link.Network
	session Session
	pair    *pair
	origin  timeline.Instant
	path    *netem.Path
	// inFlight holds what this end has sent, sorted by arrival.
	inFlight []delivery
	handle   func(*wire.Chunk)
	// The path drops datagrams above mtu, unless that is 0, and oversizedCount counts them.
	mtu, oversizedCount int
}

// pair is two sessions with unrelated clocks on one modelled link, in virtual time.
type pair struct {
	now              time.Duration
	sender, receiver *endpoint
}

func newPair(params netem.Params, policy Policy, seed uint64) *pair {
	p := &pair{}
	access := netem.NewLink(netem.Profile{Up: params, Down: params}, seed)
	// The receiver's clock crosses 2^32 µs after two seconds.
	p.sender, p.receiver = &endpoint{pair: p, origin: 1e12, path: &access.Down}, &endpoint{pair: p, origin: 1<<32 - 2e6, path: &access.Up}
	for _, e := range []*endpoint{p.sender, p.receiver} {
		e.session = NewSession(e.getNow(), NewHost(e), 1, policy)
	}
	return p
}

func (e *endpoint) getNow() timeline.Instant { return e.origin.Add(e.pair.now) }

func (e *endpoint) Send(_ link.ConnID, datagrams [][]byte) {
	for _, datagram := range datagrams {
		if len(datagram) > link.LargeDatagramSize {
			panic("datagram exceeds link.LargeDatagramSize")
		}
		if e.mtu > 0 && len(datagram) > e.mtu {
			e.oversizedCount++
			continue
		}
		result := e.path.Send(e.pair.now, len(datagram)+28)
		for _, at := range result.Arrivals[:result.Count] {
			index := len(e.inFlight)
			for index > 0 && e.inFlight[index-1].at > at {
				index--
			}
			e.inFlight = slices.Insert(e.inFlight, index, delivery{at, bytes.Clone(datagram)})
		}
	}
}

func (e *endpoint) AcceptsChunk(wire.ChunkKind) bool { return true }

func (e *endpoint) HandleChunk(_ timeline.Instant, chunk *wire.Chunk) {
	if e.handle != nil {
		e.handle(chunk)
	}
}

func (e *endpoint) receiveFrom(peer *endpoint) {
	for ; len(peer.inFlight) > 0 && peer.inFlight[0].at <= e.pair.now; peer.inFlight = peer.inFlight[1:] {
		e.session.Receive(e.getNow(), peer.inFlight[0].datagram, e)
	}
	if e.getNow() >= e.session.GetDeadline() {
		e.session.Flush(e.getNow(), Annotations{})
	}
}

// runFor calls produce, if it is set, and flushes the sender every wire.AudioFrameDuration.
func (p *pair) runFor(duration time.Duration, produce func()) {
	for end := p.now + duration; p.now < end; p.now += time.Millisecond {
		if produce != nil && p.now%wire.AudioFrameDuration == 0 {
			produce()
			p.sender.session.Flush(p.sender.getNow(), Annotations{})
		}
		p.sender.receiveFrom(p.receiver)
		p.receiver.receiveFrom(p.sender)
	}
}

func makePayload(sequence uint32, size int) []byte {
	payload := make([]byte, size)
	for index := range payload {
		payload[index] = byte(int(sequence)*31 + index + index>>8)
	}
	return payload
}

func (p *pair) queueVideo(sequence uint32, size int) {
	frame := wire.Frame{Stream: wire.StreamID{Track: wire.GetVideoTrack(0)}, Sequence: sequence, Payload: makePayload(sequence, size)}
	track := wire.GetVideoBit(0, 0)
	encoded := wire.AppendFrame(nil, &frame)
	shardSize := p.sender.session.ChooseShardSize(len(encoded), 0)
	block := NewSizedBlock([][]byte{encoded}, BlockContent{Tracks: track, References: track}, shardSize)
	p.sender.session.QueueBlock(p.sender.getNow(), block, 0, p.sender.getNow().Add(p.sender.session.Policy.Delay))
}

func (p *pair) queueTeacherAudio(sequence uint32) {
	chunk := wire.AppendFrame(nil, &wire.Frame{Sequence: sequence, Payload: makePayload(sequence, 80)})
	p.sender.session.QueueChunk(TeacherAudioQueue, chunk, p.sender.getNow())
}
