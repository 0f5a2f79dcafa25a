package stream

import (
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// batchWriter packs the selected chunks and shards into the host's batch, and records the packets in the session.
type batchWriter struct {
	session *Session
	now     timeline.Instant
	// datagram and packet are the open datagram and its record, or nil.
	datagram *[]byte
	packet   *sentPacket
}

func (w *batchWriter) hasRoom(size int) bool {
	return w.datagram != nil && len(*w.datagram)+size <= link.MaxDatagramSize
}

func (w *batchWriter) startDatagram() {
	s := w.session
	w.finishDatagram()
	w.datagram = s.host.addDatagram()
	*w.datagram = wire.AppendHeader(*w.datagram, wire.Header{PacketNumber: s.sent.End(), AckPromptly: w.now < s.promptUntil})
	w.packet = s.sent.Push(sentPacket{})
}

func (w *batchWriter) finishDatagram() {
	if w.datagram == nil {
		return
	}
	s := w.session
	w.packet.SendRecord = s.Path.RecordSend(w.now, len(*w.datagram))
	w.packet.IsFirst = len(s.host.batch) == 1
	s.host.Stats.SentBytes += uint64(len(*w.datagram) + congestion.PacketOverhead)
	w.datagram, w.packet = nil, nil
}

func (w *batchWriter) writeChunks() {
	for _, chunk := range w.session.host.chunks {
		if !w.hasRoom(len(chunk.data)) {
			w.startDatagram()
		}
		*w.datagram = append(*w.datagram, chunk.data...)
		if chunk.lane != laneCount {
			w.session.addItem(w.packet, chunk.lane, chunk.index)
		}
	}
}

func (w *batchWriter) writeShards() {
	for index := range w.session.host.shards {
		shard := &w.session.host.shards[index]
		if !w.hasRoom(wire.ShardHeaderSize+len(shard.Data)) || w.packet.hasShard {
			w.startDatagram()
		}
		*w.datagram = wire.AppendShard(*w.datagram, shard.Shard)
		w.packet.block, w.packet.hasShard = shard.number, true
	}
}

func (w *batchWriter) send() {
	s := w.session
	w.finishDatagram()
	if len(s.host.batch) > 0 {
		s.sent.At(s.sent.End() - 1).IsLast = true
		s.host.Stats.SentDatagrams += uint64(len(s.host.batch))
		s.host.Network.Send(s.conn, s.host.batch)
	}
}
