package impair

const (
	// maxHeldPacketCount bounds the memory of one Poller to about 400 MB.
	maxHeldPacketCount = 1 << 18
	// Most packets are either feedback and audio or full video shards, so buffers come in two sizes.
	smallBufferSize = 256
	largeBufferSize = 1536
)

// bufferPool holds the payloads in flight. It reuses the most recently released buffer, which is still cached.
type bufferPool struct {
	freeSmall, freeLarge [][]byte
	usedCount            int
}

// copyPayload returns nil if maxHeldPacketCount buffers are in use.
func (p *bufferPool) copyPayload(payload []byte) []byte {
	if p.usedCount == maxHeldPacketCount {
		return nil
	}
	p.usedCount++
	var buffer []byte
	if free, bufferSize := p.selectFreeList(len(payload)); len(*free) > 0 {
		buffer, *free = (*free)[len(*free)-1], (*free)[:len(*free)-1]
	} else {
		buffer = make([]byte, 0, bufferSize)
	}
	return append(buffer[:0], payload...)
}

// releaseBuffer takes back a result of copyPayload.
func (p *bufferPool) releaseBuffer(buffer []byte) {
	p.usedCount--
	free, _ := p.selectFreeList(len(buffer))
	*free = append(*free, buffer)
}

func (p *bufferPool) selectFreeList(payloadSize int) (free *[][]byte, bufferSize int) {
	if payloadSize <= smallBufferSize {
		return &p.freeSmall, smallBufferSize
	}
	return &p.freeLarge, largeBufferSize
}
