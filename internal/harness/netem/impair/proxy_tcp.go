package impair

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// retransmissionTimeout is the delay that each loss adds to a TCP stream: Linux's minimum.
	retransmissionTimeout = 200 * time.Millisecond
	// halfCloseTimeout frees the descriptors of a connection to a stopped process, which never closes its end.
	halfCloseTimeout = time.Second
	// maxChunkCount reads of up to chunkSize bytes are in flight in each direction. Beyond that the
	// sender blocks, as on a full TCP window.
	maxChunkCount = 1024
	chunkSize     = 32 << 10
)

// chunk is the result of one read. Empty data is the end of the stream.
type chunk struct {
	readAt time.Duration
	data   []byte
}

// ForwardTCP adds a TCP forwarder and returns its address. It applies delay, loss and outages, but no
// rate cap. The proxy itself answers the TCP handshake, so a partition first stalls the data after it.
func (p *Proxy) ForwardTCP(forwarding Forwarding) (netip.AddrPort, error) {
	if p.lifetime.Err() != nil {
		return netip.AddrPort{}, ErrProxyClosed
	}
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(forwarding.getListenAddress()))
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("impair: listen for TCP target %v: %w", forwarding.Target, err)
	}
	p.goroutines.Go(func() {
		<-p.lifetime.Done()
		_ = listener.Close()
	})
	p.goroutines.Go(func() {
		for {
			source, err := listener.AcceptTCP()
			if err != nil {
				return
			}
			p.goroutines.Go(func() { forwardConnection(p.lifetime, source, &forwarding) })
		}
	})
	return netip.ParseAddrPort(listener.Addr().String())
}

func forwardConnection(ctx context.Context, source *net.TCPConn, forwarding *Forwarding) {
	requests, isAbandoned := readChunks(source, forwarding.Forward)
	defer discardChunks(source, requests)
	if !forwarding.Forward.waitForConnection(ctx, isAbandoned) {
		return
	}
	target, err := new(net.Dialer).DialTCP(ctx, "tcp", netip.AddrPort{}, forwarding.Target)
	if err != nil {
		forwarding.Reverse.waitForArrival(ctx, forwarding.Reverse.getTime())
		return
	}
	defer func() { _ = target.Close() }()
	defer context.AfterFunc(ctx, func() {
		_ = source.Close()
		_ = target.Close()
	})()
	var directions sync.WaitGroup
	directions.Go(func() { copyDelayed(ctx, target, requests, forwarding.Forward) })
	replies, _ := readChunks(target, forwarding.Reverse)
	copyDelayed(ctx, source, replies, forwarding.Reverse)
	directions.Wait()
}

// readChunks reads source until its end, and then sets hasEnded.
func readChunks(source *net.TCPConn, path *SharedPath) (_ <-chan chunk, hasEnded *atomic.Bool) {
	chunks, hasEnded := make(chan chunk, maxChunkCount), new(atomic.Bool)
	go func() {
		defer close(chunks)
		buffer := make([]byte, chunkSize)
		for size := -1; size != 0; {
			size, _ = source.Read(buffer)
			hasEnded.Store(size == 0)
			chunks <- chunk{readAt: path.getTime(), data: bytes.Clone(buffer[:size])}
		}
	}()
	return chunks, hasEnded
}

// discardChunks ends the goroutine that reads source.
func discardChunks(source *net.TCPConn, chunks <-chan chunk) {
	_ = source.Close()
	for range chunks {
		continue
	}
}

// waitForConnection is waitForArrival for a SYN, which a dialer that has given up no longer repeats. Otherwise the
// end of a partition would deliver every dial of its duration at once.
func (s *SharedPath) waitForConnection(ctx context.Context, isAbandoned *atomic.Bool) bool {
	for sent := s.getTime(); ; sent += retransmissionTimeout {
		if arrival, isDelivered := s.probe(sent); isDelivered {
			return s.sleepUntil(ctx, arrival)
		}
		if !s.sleepUntil(ctx, sent+retransmissionTimeout) || isAbandoned.Load() {
			return false
		}
	}
}

// copyDelayed writes chunks to destination across path, and then passes on the end of the stream.
func copyDelayed(ctx context.Context, destination *net.TCPConn, chunks <-chan chunk, path *SharedPath) {
	// After a failed write the loop only drains. The opposite direction reports the failure to source.
	for c := range chunks {
		switch {
		case !path.waitForArrival(ctx, c.readAt):
		case len(c.data) == 0:
			_ = destination.CloseWrite()
			_ = destination.SetReadDeadline(time.Now().Add(halfCloseTimeout))
		default:
			_, _ = destination.Write(c.data)
		}
	}
}

// waitForArrival sleeps until a segment first sent at the time sent has arrived, and reports false if
// ctx ends before.
func (s *SharedPath) waitForArrival(ctx context.Context, sent time.Duration) bool {
	for ; s.sleepUntil(ctx, sent); sent += retransmissionTimeout {
		if arrival, isDelivered := s.probe(sent); isDelivered {
			return s.sleepUntil(ctx, arrival)
		}
	}
	return false
}

func (s *SharedPath) sleepUntil(ctx context.Context, at time.Duration) bool {
	if duration := at - s.getTime(); duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
