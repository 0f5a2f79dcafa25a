package classtest

import (
	"bytes"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/core"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/relay"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// A machine's first dial gets parentConn, and its child has childConn.
const parentConn, childConn link.ConnID = 1, 1 << 32

// fuzzStart is a local time, and the class time that a core starts at.
const fuzzStart timeline.Instant = 10e6

var (
	fuzzRoute     = link.ClassRoute{ID: 1, Cores: link.Cores{firstCore, secondCore}}
	fuzzSeparator = []byte{0xff, 0xfe}
	// fuzzState has the user "student" on stage with grant 2.
	fuzzState = class.State{Index: 2, Stamp: 1, Stage: class.Stage{1: {User: "student", Invitation: 1, Grant: 2, Since: 1}}}
)

type nullNetwork struct{ dialCount link.ConnID }

func (n *nullNetwork) Dial(link.Address, link.ClassRoute) link.ConnID {
	n.dialCount++
	return n.dialCount
}

func (*nullNetwork) Close(link.ConnID) {}

func (*nullNetwork) IsAnswered(link.ConnID) bool { return true }

func (*nullNetwork) Send(_ link.ConnID, datagrams [][]byte) {
	for _, datagram := range datagrams {
		if len(datagram) > link.LargeDatagramSize {
			panic("datagram exceeds link.LargeDatagramSize")
		}
	}
}

type nullMesh struct{}

func (nullMesh) Send(link.Address, []byte) {}

type nullOutput struct{}

func (nullOutput) PlayAudio(timeline.Instant, *wire.Frame, float64)    {}
func (nullOutput) PlayVideo(timeline.Instant, *wire.Frame, bool)       {}
func (nullOutput) ApplyPage(timeline.Instant, *class.PageImage)        {}
func (nullOutput) HandleMutes(timeline.Instant, [class.SlotCount]bool) {}
func (nullOutput) ApplySnapshot(timeline.Instant, []byte)              {}
func (nullOutput) ApplyEvent(timeline.Instant, *class.Event)           {}
func (nullOutput) HandleAnswer(timeline.Instant, *class.Answer)        {}
func (nullOutput) HandlePhase(timeline.Instant, participant.Phase)     {}

// makeMediaChunks returns an audio frame and a block with a keyframe.
func makeMediaChunks(id wire.StreamID, sequence uint32) []byte {
	frame := wire.Frame{Stream: id, Sequence: sequence, Capture: timeline.ClassTime(fuzzStart), Payload: []byte{1, 2, 3}}
	chunks := wire.AppendFrame(nil, &frame)
	frame.Stream.Track = wire.GetVideoTrack(0)
	return wire.AppendShard(chunks, wire.Shard{Block: uint16(sequence), SourceCount: 1, Data: wire.AppendFrame(nil, &frame)})
}

func addFuzzSeeds(f *testing.F) {
	request := makeDraw(1, 0, 2)
	request.Sequence = 1
	seed := bytes.Join([][]byte{
		wire.AppendSubscription(nil, &wire.Subscription{
			Version: 1, Active: true, Video: wire.AllVideo, Delay: time.Second, From: wire.Position{Decoding: 1, Video: 1},
		}),
		makeMediaChunks(wire.StreamID{Slot: 1, Grant: 2}, 100),
		makeMediaChunks(wire.StreamID{}, 101),
		wire.AppendAck(nil, &wire.Ack{Largest: 1, SentAt: 5, Bitmap: []byte{1}, Arrivals: []wire.Arrival{{}}}),
		wire.AppendBody(nil, wire.ChunkRequest, class.AppendRequest(nil, &request)),
		wire.AppendBody(nil, wire.ChunkEvent,
			class.AppendEvent(nil, &class.Event{Index: 3, Stamp: 9e6, Kind: class.EventBoard, Board: request.Board})),
		wire.AppendReport(wire.AppendHeartbeat(nil, &wire.Heartbeat{Time: 11e6}),
			wire.Report{ClockOffset: time.Millisecond, CapacityKbps: 900}),
		wire.AppendBody(nil, wire.ChunkAnswer, class.AppendAnswer(nil, &class.Answer{Sequence: 1, Outcome: class.OutcomeAccepted})),
	}, fuzzSeparator)
	for sender := range uint8(4) {
		f.Add(sender, seed)
	}
}

// feedMachine gives machine a parent with a clock, a snapshot and media, and then the datagrams of
// input. sender is the child's link.Role, or 0 for the parent. The machine must neither panic nor spin.
func feedMachine(t *testing.T, machine link.Machine, sender uint8, input []byte) {
	now, role, inputConn := fuzzStart, link.Role(sender%4), childConn
	if role == 0 {
		role, inputConn = link.RoleStudent, parentConn
	}
	packetNumbers := map[link.ConnID]uint32{}
	receive := func(conn link.ConnID, chunks []byte) {
		datagram := append(wire.AppendHeader(nil, wire.Header{PacketNumber: packetNumbers[conn]}), chunks...)
		packetNumbers[conn]++
		machine.HandleDatagram(now, conn, datagram[:min(len(datagram), link.LargeDatagramSize)])
		for count := 0; machine.Advance(now) <= now; count++ {
			if count == 100 {
				t.Fatal("Advance keeps returning a deadline that is not in the future")
			}
		}
		now = now.Add(15 * time.Millisecond)
	}
	machine.HandleOpen(now, childConn, &link.Identity{Class: fuzzRoute, Role: role, User: "student", Node: secondRelay, Session: 1})
	machine.Advance(now)
	machine.HandleOpen(now, parentConn, nil)
	machine.Advance(now)
	snapshot := class.AppendState(nil, &fuzzState)
	receive(parentConn, wire.AppendReport(wire.AppendAck(nil, &wire.Ack{SentAt: now, Bitmap: []byte{1}, Arrivals: []wire.Arrival{{}}}),
		wire.Report{}))
	receive(parentConn, wire.AppendBody(nil, wire.ChunkSnapshot, snapshot))
	for index, chunks := range bytes.SplitN(input, fuzzSeparator, 32) {
		receive(inputConn, chunks)
		receive(parentConn, makeMediaChunks(wire.StreamID{}, uint32(index)))
	}
	machine.HandleDatagram(now, inputConn, input)
	machine.HandleClose(now, inputConn)
	machine.Advance(now.Add(time.Minute))
}

func FuzzRelay(f *testing.F) {
	addFuzzSeeds(f)
	f.Fuzz(func(t *testing.T, sender uint8, input []byte) {
		config := relay.Config{
			CoreKeys:    coreKeys,
			WorkerCount: 1, Floor: floorConfig, GetParents: func(route link.ClassRoute) []link.NodeID { return route.Cores[:] },
		}
		feedMachine(t, relay.NewWorker(config, &nullNetwork{}, nullMesh{}), sender, input)
	})
}

func FuzzCore(f *testing.F) {
	addFuzzSeeds(f)
	f.Fuzz(func(t *testing.T, sender uint8, input []byte) {
		config := core.Config{Self: firstCore, Floor: floorConfig, GetUnixTime: func(timeline.Instant) time.Time { return time.Unix(0, 0) }}
		config.CoreKeys = coreKeys
		feedMachine(t, core.New(config, &nullNetwork{}, nullMesh{}), sender, input)
	})
}

func FuzzParticipant(f *testing.F) {
	addFuzzSeeds(f)
	f.Fuzz(func(t *testing.T, role uint8, input []byte) {
		config := participant.Config{
			Identity: link.Identity{Class: fuzzRoute, Role: link.RoleStudent + link.Role(role%2), User: "student"},
			Relays:   []link.NodeID{firstRelay, secondRelay}, Video: participant.VideoPreference{LayerCount: wire.LayerCount},
		}
		feedMachine(t, participant.New(config, &nullNetwork{}, nullOutput{}), 0, input)
	})
}
