// Package bufferpool recycles byte buffers, so that a receiver of media allocates none in the steady state.
package bufferpool

import (
	"cmp"
	"math/bits"
)

const (
	// Buffers have a capacity of a power of two, from 1<<minExponent to 1<<maxExponent bytes. Larger ones are not recycled.
	minExponent, maxExponent = 7, 18
	// maxFreeSize bounds the bytes that a pool retains in unused buffers of one capacity.
	maxFreeSize = 512 << 10
)

// Pool holds unused buffers by capacity. It belongs to one goroutine. The zero value is an empty pool.
type Pool struct {
	// MaxFreeSize, if positive, replaces maxFreeSize.
	MaxFreeSize int

	free [maxExponent + 1][][]byte
}

func getExponent(size int) int { return bits.Len(uint(max(size, 1<<minExponent) - 1)) }

// TakeBuffer returns a buffer of size bytes with arbitrary content. The caller owns it until it passes it to ReleaseBuffer.
// A buffer that is never released is left to the garbage collector.
func (p *Pool) TakeBuffer(size int) []byte {
	exponent := getExponent(size)
	if exponent > maxExponent {
		return make([]byte, size)
	}
	free := p.free[exponent]
	if len(free) == 0 {
		return make([]byte, size, 1<<exponent)
	}
	buffer := free[len(free)-1]
	free[len(free)-1], p.free[exponent] = nil, free[:len(free)-1]
	return buffer[:size]
}

// CopyBytes is TakeBuffer for a copy of data.
func (p *Pool) CopyBytes(data []byte) []byte {
	buffer := p.TakeBuffer(len(data))
	copy(buffer, data)
	return buffer
}

// ReleaseBuffer takes back a result of TakeBuffer or CopyBytes. No slice of buffer may be used afterwards.
func (p *Pool) ReleaseBuffer(buffer []byte) {
	exponent := getExponent(cap(buffer))
	if exponent <= maxExponent && len(p.free[exponent]) < cmp.Or(p.MaxFreeSize, maxFreeSize)>>exponent {
		p.free[exponent] = append(p.free[exponent], buffer)
	}
}
