package icetcp

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/transport/udp"
)

// connectStream returns a stream on a loopback connection, and the other end.
func connectStream(tb testing.TB) (*stream, net.Conn) {
	config := net.ListenConfig{Control: limitUnsentBytes}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(tb.Context(), "tcp", loopbackAny.String())
	requireNoError(tb, err)
	defer listener.Close()
	remote, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(tb, err)
	local, err := listener.Accept()
	requireNoError(tb, err)
	tb.Cleanup(func() { _, _ = local.Close(), remote.Close() })
	return newStream(local, &inbox{}, testTimeout), remote
}

func TestFramesStayWholeAndOrderedAfterAPartialWrite(t *testing.T) {
	const messageCount, segmentCount, segmentSize = 250, 41, 1451
	s, remote := connectStream(t)
	requireNoError(t, remote.SetDeadline(time.Now().Add(testTimeout)))
	for index := range byte(messageCount) {
		s.sendMessage(&udp.Message{Payload: bytes.Repeat([]byte{index + 1}, segmentCount*segmentSize), SegmentSize: segmentSize})
	}
	frame, frameCount := make([]byte, lengthSize+segmentSize), messageCount*segmentCount-s.inbox.sendDrops.Load()
	if frameCount == messageCount*segmentCount {
		t.Fatal("the socket accepted every message, expected it to fill")
	}
	var previous byte
	for range frameCount {
		_, err := io.ReadFull(remote, frame)
		requireNoError(t, err)
		value := frame[lengthSize]
		if value < previous || !bytes.Equal(frame, encodeFrame(bytes.Repeat([]byte{value}, segmentSize))) {
			t.Fatalf("the frame after one of message %d is damaged or older", previous)
		}
		previous = value
	}
}

// BenchmarkSendBatch includes the receiver's read. Run it with -cpu 1.
func BenchmarkSendBatch(b *testing.B) {
	const segmentCount, segmentSize = 10, 1452
	s, remote := connectStream(b)
	message := udp.Message{Payload: make([]byte, segmentCount*segmentSize), SegmentSize: segmentSize}
	received := make([]byte, segmentCount*(lengthSize+segmentSize))
	for b.Loop() {
		s.sendMessage(&message)
		_, err := io.ReadFull(remote, received)
		requireNoError(b, err)
	}
}
