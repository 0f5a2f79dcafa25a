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
	// An arrival fewer than arrivalStepCount packets after the previous one is encoded as the difference.
	arrivalStepCount = 4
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
	var previous Arrival
	for _, arrival := range ack.Arrivals {
		step, interval := int64(previous.Distance)-int64(arrival.Distance), int64(previous.Age/arrivalUnit-arrival.Age/arrivalUnit)
		if step > 0 && step < arrivalStepCount && interval >= 0 {
			dst = codec.AppendUint(dst, interval*arrivalStepCount+step)
		} else {
			dst = append(codec.AppendUint(dst, int64(arrival.Age/arrivalUnit)*arrivalStepCount), arrival.Distance)
		}
		previous = arrival
	}
	return dst
}

// readAck reuses the storage of ack.Arrivals.
func readAck(r *codec.Reader, ack *Ack) {
	ack.Largest = uint32(r.ReadUint(math.MaxUint32))
	ack.SentAt = readInstant(r)
	ack.Bitmap = r.ReadBytes(MaxAckBitmapSize)
	ack.Arrivals = ack.Arrivals[:0]
	var arrival Arrival
	for range r.ReadUint(MaxArrivalCount) {
		code := r.ReadUint((math.MaxUint32+1)*arrivalStepCount - 1)
		if step, duration := uint8(code%arrivalStepCount), time.Duration(code/arrivalStepCount)*arrivalUnit; step == 0 {
			arrival = Arrival{r.ReadByteValue(), duration}
		} else {
			arrival = Arrival{arrival.Distance - step, max(arrival.Age-duration, 0)}
		}
		ack.Arrivals = append(ack.Arrivals, arrival)
	}
}
