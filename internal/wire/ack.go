package wire

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
)

// Limits of acknowledgements.
const (
	// ImmediateAckDelay and LazyAckDelay bound the time for which a receiver holds an acknowledgement.
	// A gap in the packet numbers is always reported promptly.
	ImmediateAckDelay = 20 * time.Millisecond
	LazyAckDelay      = 250 * time.Millisecond
	// MaxAckBitmapSize covers 256 packets.
	MaxAckBitmapSize = 32
	// MaxArrivalCount bounds the arrival times in one acknowledgement.
	MaxArrivalCount = 32
	// arrivalUnit is the resolution of Arrival.Age.
	arrivalUnit = 250 * time.Microsecond
)

// Ack reports which datagrams arrived, and when the newest ones did. Successive acknowledgements
// overlap, so the loss of one costs only time.
type Ack struct {
	Largest uint32
	// SentAt is the sender's local clock.
	SentAt timeline.Instant
	// Bit i%8 of Bitmap[i/8] is set if packet Largest-i arrived.
	Bitmap   []byte
	Arrivals []Arrival
}

// Arrival says that packet Largest-Distance arrived Age before SentAt.
type Arrival struct {
	Distance uint8
	Age      time.Duration
}

// GetStatus reports whether the bitmap covers the packet at this distance below Largest, and whether
// that packet arrived.
func (a *Ack) GetStatus(distance uint32) (isCovered, hasArrived bool) {
	if distance/8 >= uint32(len(a.Bitmap)) {
		return false, false
	}
	return true, a.Bitmap[distance/8]>>(distance%8)&1 != 0
}

// AppendAck appends a ChunkAck.
func AppendAck(dst []byte, ack *Ack) []byte {
	dst = codec.AppendUint(append(dst, byte(ChunkAck)), ack.Largest)
	dst = codec.AppendUint(dst, ack.SentAt)
	dst = codec.AppendBytes(dst, ack.Bitmap)
	dst = codec.AppendUint(dst, len(ack.Arrivals))
	for _, arrival := range ack.Arrivals {
		dst = codec.AppendUint(append(dst, arrival.Distance), int64(arrival.Age/arrivalUnit))
	}
	return dst
}

// readAck reuses the storage of ack.Arrivals.
func readAck(r *codec.Reader, ack *Ack) {
	ack.Largest = uint32(r.ReadUint(math.MaxUint32))
	ack.SentAt = readInstant(r)
	ack.Bitmap = r.ReadBytes(MaxAckBitmapSize)
	ack.Arrivals = ack.Arrivals[:0]
	for range r.ReadUint(MaxArrivalCount) {
		distance := r.ReadByteValue()
		ack.Arrivals = append(ack.Arrivals, Arrival{distance, time.Duration(r.ReadUint(math.MaxUint32)) * arrivalUnit})
	}
}
