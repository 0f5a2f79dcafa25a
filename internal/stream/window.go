package stream

// windowSize is the number of sequence numbers that a window remembers: five seconds of audio.
const windowSize = 256

// window is the set of the newest sequence numbers seen. Its arithmetic is modulo 2^32.
type window struct {
	isStarted bool
	largest   uint32
	// Bit i%64 of bits[i/64] stands for largest-i.
	bits [windowSize / 64]uint64
}

// getLead returns how far sequence is above the largest number seen.
func (w *window) getLead(sequence uint32) int { return int(int32(sequence - w.largest)) }

func (w *window) contains(sequence uint32) bool {
	distance := w.largest - sequence
	return distance < windowSize && w.bits[distance/64]>>(distance%64)&1 != 0
}

// isNew reports whether add would accept sequence.
func (w *window) isNew(sequence uint32) bool {
	return !w.isStarted || w.getLead(sequence) > -windowSize && !w.contains(sequence)
}

// add inserts sequence, and returns false if it is a duplicate or too old to tell.
func (w *window) add(sequence uint32) bool {
	if !w.isNew(sequence) {
		return false
	}
	if lead := w.getLead(sequence); !w.isStarted || lead > 0 {
		w.shift(uint(min(max(lead, 0), windowSize)))
		w.isStarted, w.largest = true, sequence
	}
	distance := w.largest - sequence
	w.bits[distance/64] |= 1 << (distance % 64)
	return true
}

func (w *window) shift(count uint) {
	for ; count >= 64; count -= 64 {
		copy(w.bits[1:], w.bits[:])
		w.bits[0] = 0
	}
	for word := len(w.bits) - 1; word > 0; word-- {
		w.bits[word] = w.bits[word]<<count | w.bits[word-1]>>(64-count)
	}
	w.bits[0] <<= count
}
