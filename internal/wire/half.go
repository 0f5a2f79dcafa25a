package wire

// ChunkFirstHalf and ChunkSecondHalf each carry half of the chunks of a datagram that is too large for its path. Each is the only
// chunk of a datagram with the header of the whole, and extends to its end.
const (
	ChunkFirstHalf  ChunkKind = 10
	ChunkSecondHalf ChunkKind = 11
)

// AppendHalf appends a datagram with the first or the second half of datagram.
func AppendHalf(dst, datagram []byte, isSecond bool) []byte {
	header, chunks := datagram[:HeaderSize], datagram[HeaderSize:]
	// The first half is the longer one, so that both fit one segmented send.
	middle := (len(chunks) + 1) / 2
	if isSecond {
		return append(append(append(dst, header...), byte(ChunkSecondHalf)), chunks[middle:]...)
	}
	return append(append(append(dst, header...), byte(ChunkFirstHalf)), chunks[:middle]...)
}

// ReadHalf returns the data of the half that datagram carries. isHalf is false for any other datagram.
func ReadHalf(datagram []byte) (data []byte, isSecond, isHalf bool) {
	if len(datagram) <= HeaderSize {
		return nil, false, false
	}
	kind := ChunkKind(datagram[HeaderSize])
	return datagram[HeaderSize+1:], kind == ChunkSecondHalf, kind == ChunkFirstHalf || kind == ChunkSecondHalf
}
