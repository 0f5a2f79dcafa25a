package icetcp

import (
	"bytes"
	"io"
	"net"
	"testing"

	"zuhra.academy/classroom/internal/transport/udp"
)

// scriptedConn reads from a fixed input.
type scriptedConn struct {
	net.Conn
	input io.Reader
}

func (c scriptedConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (scriptedConn) Close() error                      { return nil }

// sleepingPoller ignores wake-ups.
type sleepingPoller struct{ udp.Poller }

func (sleepingPoller) Wake() {}

func FuzzReadFrames(f *testing.F) {
	f.Add(append(encodeFrame([]byte("first")), encodeFrame([]byte("second"))...))
	f.Fuzz(func(t *testing.T, data []byte) {
		received := &inbox{poller: sleepingPoller{}}
		(&stream{conn: scriptedConn{input: bytes.NewReader(data)}, inbox: received}).readFrames(udp.Packet{})
		var framed []byte
		for _, item := range received.items {
			framed = append(framed, encodeFrame(item.packet.Payload)...)
		}
		if !bytes.HasPrefix(data, framed) {
			t.Errorf("frames %x are not the start of %x", framed, data)
		}
	})
}
