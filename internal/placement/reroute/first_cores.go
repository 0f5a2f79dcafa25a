package reroute

import (
	"maps"
	"math"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// FirstCores holds the cores of the running classes that have had no change, as a gateway has last listed them. A core needs them because
// no signature covers the cores in a ticket that a relay has sealed.
type FirstCores map[class.ID]link.Cores

// sendFirstCores sends nothing from an outdated list, because a restored directory can reuse an ID.
func (m *Monitor) sendFirstCores(now timeline.Instant) {
	if len(m.records) == 0 || now.Sub(m.listedAt) > liveTimeout {
		return
	}
	topology, _ := m.getLayout()
	first := FirstCores{}
	for _, record := range m.records {
		if record.Generation == 0 {
			first[record.Route.ID] = topology.MaskRelays(record.Route.Cores)
		}
	}
	message := first.EncodeMessage()
	for _, core := range topology.Cores {
		m.mesh.Send(link.Address{Node: core.ID}, slices.Clone(message))
	}
}

// EncodeMessage returns the message for DecodeFirstCores.
func (f FirstCores) EncodeMessage() []byte {
	message := []byte{firstCoresMarker}
	for _, id := range slices.Sorted(maps.Keys(f)) {
		message = codec.AppendUint(message, id)
		for _, core := range f[id] {
			message = codec.AppendUint(message, core)
		}
	}
	return message
}

// IsFirstCoresMessage reports whether message has the marker of FirstCores, which only a gateway may send.
func IsFirstCoresMessage(message []byte) bool {
	return len(message) > 0 && message[0] == firstCoresMarker
}

// DecodeFirstCores returns nil for any other message.
func DecodeFirstCores(message []byte) FirstCores {
	if !IsFirstCoresMessage(message) {
		return nil
	}
	first, reader := FirstCores{}, codec.NewReader(message[1:])
	for reader.Len() > 0 && reader.Err() == nil {
		id, cores := class.ID(reader.ReadUint(math.MaxUint32)), link.Cores{}
		for index := range cores {
			cores[index] = link.NodeID(reader.ReadUint(math.MaxUint16))
		}
		first[id] = cores
	}
	if reader.Err() != nil {
		return nil
	}
	return first
}
