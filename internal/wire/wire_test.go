package wire

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
)

var (
	largestStream = StreamID{Grant: math.MaxUint32, Incarnation: math.MaxUint32, Slot: class.StudentSlotCount}
	largestVideo  = Frame{
		Stream:   StreamID{largestStream.Grant, largestStream.Incarnation, largestStream.Slot, GetVideoTrack(LayerCount - 1)},
		Sequence: math.MaxUint32, Capture: maxTime, EventIndex: math.MaxUint32, ReferenceDistance: math.MaxUint16,
		Discardable: true, Payload: make([]byte, MaxVideoPayloadSize),
	}
	// sampleChunks holds each kind of chunk with its largest fields.
	sampleChunks = []Chunk{
		{
			Kind: ChunkFrame, Frame: Frame{
				Stream: largestStream, Sequence: math.MaxUint32, Capture: maxTime, Silent: true, Payload: make([]byte, MaxAudioPayloadSize),
			},
		},
		{Kind: ChunkFrame, Frame: Frame{Stream: StreamID{Slot: 1}, PauseLength: MaxPauseLength, Payload: []byte{3}}},
		{Kind: ChunkFrame, Frame: Frame{Sequence: 1, Capture: 2, Payload: []byte{3}}},
		{
			Kind: ChunkAck, Ack: Ack{
				Largest: math.MaxUint32, SentAt: maxTime, Bitmap: make([]byte, MaxAckBitmapSize),
				Arrivals: []Arrival{{0, 0}, {255, time.Hour}},
			},
		},
		{Kind: ChunkReport, Report: Report{ClockOffset: -maxTime * time.Microsecond}},
		{Kind: ChunkReport, Report: Report{ClockOffset: maxTime * time.Microsecond, CapacityKbps: math.MaxUint32, EssentialKbps: 1}},
		{Kind: ChunkReport, Report: Report{ClockLagMilliseconds: math.MaxUint16, IsPoliced: true, IsShared: true, PrefixKbps: 300}},
		{Kind: ChunkHeartbeat, Heartbeat: Heartbeat{Reach: ReachCores, RefusesPromotions: true}},
		{Kind: ChunkHeartbeat, Heartbeat: Heartbeat{Reach: ReachCores, SplitsStage: true}},
		{Kind: ChunkHeartbeat, Heartbeat: Heartbeat{Time: maxTime, EventIndex: 2, HandCount: 3, TeacherAge: 4 * time.Millisecond}},
		{Kind: ChunkHeartbeat, Heartbeat: Heartbeat{Watermark: Watermark{Time: maxTime, Epoch: math.MaxUint32, Grants: Grants{6: 9}}}},
		{Kind: ChunkHeartbeat, Heartbeat: Heartbeat{Reach: ReachCores, LacksRelays: true}},
		{Kind: ChunkHeartbeat, Heartbeat: Heartbeat{Reach: ReachCores, LosesPackets: true}},
		{Kind: ChunkHeartbeat, Heartbeat: Heartbeat{Reach: ReachRelays, DelaysVideo: true}},
		{Kind: ChunkHeartbeat, Heartbeat: Heartbeat{Reach: ReachRelays, TeacherSession: math.MaxUint64, AwaitsEpoch: true}},
		{Kind: ChunkStamping, Stamping: &StampingState{Claim: Stamp{1, 2}}},
		{Kind: ChunkStamping, Stamping: &StampingState{Claim: Stamp{1, 2}, IsEncoder: true}},
		{Kind: ChunkStamping, Stamping: &StampingState{
			Head: Head{
				Epoch: class.Epoch{Index: 2, Stamp: maxTime, FinalIndex: 1, Holder: math.MaxUint64, Teacher: 3},
				Index: 6, FinalIndex: 4, Grants: Grants{1: 3, 4: 5},
			},
			Stamps: Stamps{
				Watermark: Watermark{1, 2, Grants{2: 3}}, Recent: []Stamp{{5, 6}, {math.MaxUint32, maxTime}},
				FinalIndex: 4, Index: math.MaxUint32, IsSealed: true,
			},
		}},
		{Kind: ChunkSubscription, Subscription: Subscription{
			Version: math.MaxUint32, Active: true, TeacherOnly: true, Video: AllVideo, Delay: time.Second, LossPercent: 100,
			CapacityKbps: 5, EssentialKbps: 6, SilentParent: math.MaxUint16, MinRoundTrip: time.Second, MinDownlinkDelay: -time.Hour,
			From: Position{Audio: 1, NextEvent: 2, Decoding: 3, Video: 4}, IsPoliced: true, PrefixKbps: 300,
		}},
		{
			Kind: ChunkShard, Shard: Shard{
				Block: math.MaxUint16, Index: 255, SourceCount: MaxSourceShardCount, Data: make([]byte, MaxShardSize),
			},
		},
		{Kind: ChunkShard, Shard: Shard{Index: 1, SourceCount: 2, OmittedSize: LargeShardSize - 1, Data: []byte{1}}},
		{Kind: ChunkEvent, Body: make([]byte, MaxBodySize)},
		{Kind: ChunkSegment, Segment: Segment{QueueID: 5, Number: math.MaxUint32, Index: 3, Count: 4, Data: make([]byte, MaxSegmentSize)}},
		{Kind: ChunkRequest, Body: []byte{1}},
		{Kind: ChunkAnswer, Body: []byte{2}},
		{Kind: ChunkSnapshot, Body: []byte{3}},
		{Kind: ChunkMutes, Body: []byte{4}},
		{Kind: ChunkAudience, Audience: Audience{Version: math.MaxUint32, ViewerCount: 30_000, OnTimeCount: 29_000}},
		{Kind: ChunkAudience, Audience: Audience{Version: 1}},
		{Kind: ChunkNodeList, NodeList: NodeList{Version: 1}},
		{Kind: ChunkNodeList, NodeList: NodeList{Version: 300, Search: Search{MaxSearchDepth, true}, Nodes: []link.NodeID{5, 40000}}},
		{Kind: ChunkPageRequest, PageRequest: PageRequest{Version: 1, Since: 2, Pages: class.PageSet{1, 0, 0x80}}},
		{
			Kind: ChunkPageFragment, Fragment: PageFragment{
				Transfer: math.MaxUint32, Page: 255, EventIndex: math.MaxUint32, TotalSize: MaxPageSize, Index: 5,
				Data: make([]byte, MaxBodySize),
			},
		},
		{Kind: ChunkPageFragment, Fragment: PageFragment{Transfer: 1, TotalSize: MaxBodySize + 1, Index: 1, Data: []byte{9}}},
	}
)

func encodeChunk(chunk *Chunk) []byte {
	switch chunk.Kind {
	case ChunkPing:
		return []byte{byte(ChunkPing)}
	case ChunkFrame:
		return AppendFrame(nil, &chunk.Frame)
	case ChunkAck:
		return AppendAck(nil, &chunk.Ack)
	case ChunkReport:
		return AppendReport(nil, chunk.Report)
	case ChunkStamping:
		return AppendStampingState(nil, chunk.Stamping)
	case ChunkHeartbeat:
		return AppendHeartbeat(nil, &chunk.Heartbeat)
	case ChunkSubscription:
		return AppendSubscription(nil, &chunk.Subscription)
	case ChunkSegment:
		return AppendSegment(nil, &chunk.Segment)
	case ChunkShard:
		return AppendShard(nil, chunk.Shard)
	case ChunkNodeList:
		return AppendNodeList(nil, chunk.NodeList)
	case ChunkAudience:
		return AppendAudience(nil, chunk.Audience)
	case ChunkPageRequest:
		return AppendPageRequest(nil, &chunk.PageRequest)
	case ChunkPageFragment:
		return AppendPageFragment(nil, &chunk.Fragment)
	default:
		return AppendBody(nil, chunk.Kind, chunk.Body)
	}
}

func decodeChunk(data []byte) (chunk Chunk, err error) {
	reader := codec.NewReader(data)
	ReadChunk(&reader, &chunk)
	return chunk, reader.Err()
}

func TestChunksRoundTripFitADatagramAndRejectTruncation(t *testing.T) {
	for _, expected := range sampleChunks {
		encoded := encodeChunk(&expected)
		if chunk, err := decodeChunk(encoded); err != nil || !reflect.DeepEqual(chunk, expected) || len(encoded) > MaxChunkSize {
			t.Errorf("kind %d, %d bytes: decoded %+v with error %v", expected.Kind, len(encoded), chunk, err)
		}
		for size := 1; size < len(encoded); size++ {
			if _, err := decodeChunk(encoded[:size]); err == nil {
				t.Errorf("kind %d: a prefix of %d bytes was accepted", expected.Kind, size)
			}
		}
	}
}

func TestLargestVideoFrameRoundTripsAndFitsABlock(t *testing.T) {
	encoded := AppendFrame(nil, &largestVideo)
	reader := codec.NewReader(encoded)
	if frame := ReadFrame(&reader); !reflect.DeepEqual(frame, largestVideo) || reader.Len() != 0 || len(encoded) > MaxBlockSize {
		t.Errorf("the frame of %d bytes does not round-trip within MaxBlockSize (%d)", len(encoded), MaxBlockSize)
	}
}

func TestOutOfRangeFieldsAreRejected(t *testing.T) {
	for name, chunk := range map[string]Chunk{
		"slot 7":              {Kind: ChunkFrame, Frame: Frame{Stream: StreamID{Slot: class.SlotCount}}},
		"video as a chunk":    {Kind: ChunkFrame, Frame: Frame{Stream: StreamID{Track: GetVideoTrack(0)}}},
		"negative capture":    {Kind: ChunkFrame, Frame: Frame{Capture: -1}},
		"large audio":         {Kind: ChunkFrame, Frame: Frame{Payload: make([]byte, MaxTeacherAudioPayloadSize+1)}},
		"large student audio": {Kind: ChunkFrame, Frame: Frame{Stream: largestStream, Payload: make([]byte, MaxAudioPayloadSize+1)}},
		"segment past end":    {Kind: ChunkSegment, Segment: Segment{Index: 2, Count: 2, Data: []byte{1}}},
		"large event":         {Kind: ChunkEvent, Body: make([]byte, class.MaxEncodedSize+SignatureSize+1)},
		"long bitmap":         {Kind: ChunkAck, Ack: Ack{Bitmap: make([]byte, MaxAckBitmapSize+1)}},
		"many arrivals":       {Kind: ChunkAck, Ack: Ack{Arrivals: make([]Arrival, MaxArrivalCount+1)}},
		"stamps out of order": {Kind: ChunkStamping, Stamping: &StampingState{Stamps: Stamps{Recent: []Stamp{{2, 1}, {2, 3}}}}},
		"unknown track":       {Kind: ChunkSubscription, Subscription: Subscription{Video: AllVideo + 1}},
		"no source shard":     {Kind: ChunkShard, Shard: Shard{Data: []byte{1}}},
		"many source shards":  {Kind: ChunkShard, Shard: Shard{SourceCount: MaxSourceShardCount + 1, Data: []byte{1}}},
		"large shard":         {Kind: ChunkShard, Shard: Shard{SourceCount: 1, OmittedSize: LargeShardSize, Data: []byte{1}}},
		"empty shard":         {Kind: ChunkShard, Shard: Shard{SourceCount: 1}},
		"fragment past end":   {Kind: ChunkPageFragment, Fragment: PageFragment{TotalSize: MaxBodySize, Index: 1, Data: []byte{1}}},
		"large page": {Kind: ChunkPageFragment,
			Fragment: PageFragment{TotalSize: MaxPageSize + 1, Data: make([]byte, MaxBodySize)}},
		"large body":           {Kind: ChunkRequest, Body: make([]byte, MaxBodySize+1)},
		"unassigned chunk 127": {Kind: 127, Body: make([]byte, 20)},
	} {
		if _, err := decodeChunk(encodeChunk(&chunk)); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

// The bytes are the example in docs/protocol.md.
func TestDatagramLayoutIsStable(t *testing.T) {
	expectedHeader := Header{PacketNumber: 258, ImmediateAck: true}
	datagram := AppendFrame(AppendHeader(nil, expectedHeader), &Frame{
		Stream: StreamID{Slot: 2, Grant: 9, Incarnation: 1}, Sequence: 300, Capture: 10_000_000, Silent: true, Payload: []byte{0xf8},
	})
	if expected := "\x91\x00\x00\x01\x02\xc2\x09\x01\xac\x02\x80\xad\xe2\x04\x01\xf8"; string(datagram) != expected {
		t.Errorf("datagram = % x, expected % x", datagram, expected)
	}
	if header, _, err := ReadHeader(datagram); err != nil || header != expectedHeader {
		t.Errorf("header = %+v with error %v", header, err)
	}
	datagram[0] += 1 << versionShift
	if _, _, err := ReadHeader(datagram); !errors.Is(err, ErrVersion) {
		t.Errorf("error of the next version = %v", err)
	}
}

func FuzzReadDatagram(f *testing.F) {
	for _, chunk := range sampleChunks {
		f.Add(append(AppendHeader(nil, Header{}), encodeChunk(&chunk)...))
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		_, reader, err := ReadHeader(datagram)
		for err == nil && reader.Len() > 0 {
			var chunk Chunk
			if ReadChunk(&reader, &chunk); reader.Err() != nil {
				return
			}
			if again, err := decodeChunk(encodeChunk(&chunk)); err != nil || !reflect.DeepEqual(again, chunk) {
				t.Fatalf("chunk %+v decodes again as %+v with error %v", chunk, again, err)
			}
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	small := largestVideo
	small.Payload = bytes.Repeat([]byte{1}, 9)
	f.Add(AppendFrame(nil, &small))
	f.Add(encodeChunk(&sampleChunks[1]))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := codec.NewReader(data)
		frame := ReadFrame(&reader)
		if reader.Err() != nil {
			return
		}
		reader = codec.NewReader(AppendFrame(nil, &frame))
		if again := ReadFrame(&reader); !reflect.DeepEqual(again, frame) || frame.Stream.Slot >= class.SlotCount ||
			frame.Stream.Track > LayerCount {
			t.Fatalf("frame %+v decodes again as %+v", frame, again)
		}
	})
}

func TestHeaderCarriesEveryLongTick(t *testing.T) {
	for _, milliseconds := range []int{0, 80, 100, 120, 140, 160, 180, 360} {
		expected := Header{PacketNumber: 7, ImmediateAck: milliseconds%40 == 0, LongTick: time.Duration(milliseconds) * time.Millisecond}
		if header, _, err := ReadHeader(AppendHeader(nil, expected)); header != expected || err != nil {
			t.Errorf("ReadHeader() = %+v, %v, expected %+v", header, err, expected)
		}
	}
}
