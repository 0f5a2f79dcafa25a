package bridge

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/pion/webrtc/v4"
	"golang.org/x/time/rate"
)

const (
	// channelWindowSize bounds the bytes that SCTP holds for a viewer.
	channelWindowSize = 128 << 10
	// Video waits for the events, so SCTP must not answer random loss with a long timeout or a window of one packet.
	maxRetransmissionTimeout, minCongestionWindow = 700 * time.Millisecond, 12 << 10
	// bulkRatePerCore, in bytes a second, keeps a large page for many viewers within about a third of the CPU time.
	bulkRatePerCore = 10 << 20
)

var errChannelClosed = errors.New("the data channel for events has closed")

// eventChannel sends a viewer's event stream on a data channel, so the events have the video's network path, and no proxy
// acknowledges them. The line "id: N" follows the channel's Nth message, and the viewer returns N once it has handled that message.
type eventChannel struct {
	channel *webrtc.DataChannel
	// bulkLimiter is shared by a server's channels. Only full chunks wait for it.
	bulkLimiter *rate.Limiter
	// ctx ends once the viewer has the session's last event, or cannot get it.
	ctx    context.Context
	cancel context.CancelFunc
	// changed holds a value after the channel has opened, has drained or has received an acknowledgment.
	changed chan struct{}

	mutex  sync.Mutex
	stream *eventStream
	// previousCount counts the messages of the streams before stream.
	previousCount int64
	// endStream is the newest result of subscribeEnd.
	endStream *eventStream
}

func createEventChannel(opened *session, bulkLimiter *rate.Limiter) (*eventChannel, error) {
	channel, err := opened.peer.CreateDataChannel("events", &webrtc.DataChannelInit{Negotiated: new(true), ID: new(uint16(0))})
	if err != nil {
		return nil, err
	}
	c := &eventChannel{channel: channel, bulkLimiter: bulkLimiter, changed: make(chan struct{}, 1)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	context.AfterFunc(opened.ctx, func() {
		if channel.ReadyState() == webrtc.DataChannelStateOpen {
			time.AfterFunc(endTimeout, c.cancel)
		} else {
			c.cancel()
		}
	})
	channel.SetBufferedAmountLowThreshold(channelWindowSize)
	channel.OnBufferedAmountLow(c.signalChange)
	channel.OnOpen(c.signalChange)
	channel.OnClose(c.cancel)
	channel.OnMessage(c.handleAcknowledgment)
	return c, nil
}

func (c *eventChannel) signalChange() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

func (c *eventChannel) waitUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		select {
		case <-c.changed:
		case <-ctx.Done():
			return errChannelClosed
		}
	}
	return nil
}

// handleAcknowledgment accepts any order. A wrong number affects only its sender's video.
func (c *eventChannel) handleAcknowledgment(message webrtc.DataChannelMessage) {
	id, err := strconv.ParseInt(string(message.Data), 10, 64)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil && c.stream != nil && id-c.previousCount > c.stream.deliveredCount.Load() {
		c.stream.deliveredCount.Store(id - c.previousCount)
		c.signalChange()
	}
}

// Write implements io.Writer.
func (c *eventChannel) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, eventChunkSize) {
		if err := c.waitUntil(c.ctx, func() bool { return c.channel.BufferedAmount() <= channelWindowSize }); err != nil {
			return 0, err
		}
		if len(chunk) == eventChunkSize && c.bulkLimiter.WaitN(c.ctx, eventChunkSize) != nil {
			return 0, errChannelClosed
		}
		if err := c.channel.Send(chunk); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// sendEvents sends stream, and the whole state again after each overflow. It returns why the session of v must end.
func (c *eventChannel) sendEvents(v *viewer, stream *eventStream) error {
	defer c.cancel()
	ctx, cancel := context.WithTimeout(c.ctx, connectTimeout)
	defer cancel()
	if c.waitUntil(ctx, func() bool { return c.channel.ReadyState() == webrtc.DataChannelStateOpen }) != nil {
		return fmt.Errorf("the data channel for events did not open within %v", connectTimeout)
	}
	writer := bufio.NewWriter(c)
	for sentCount := int64(0); stream != nil; stream = v.feed.subscribeEvents(v) {
		if err := c.writeStream(writer, stream, sentCount); err != nil {
			return err
		}
		if v.ctx.Err() != nil {
			isDelivered := func() bool { return stream.deliveredCount.Load() >= stream.queuedCount.Load() }
			return errors.Join(writer.Flush(), c.waitUntil(c.ctx, isDelivered))
		}
		sentCount += stream.queuedCount.Load()
	}
	return fmt.Errorf("the queue of events overflows more than once in %v", subscriptionCost)
}

// writeStream returns at the end of stream, without a flush. After an overflow, the last acknowledgment would release video that
// follows the skipped events.
func (c *eventChannel) writeStream(writer *bufio.Writer, stream *eventStream, previousCount int64) error {
	c.mutex.Lock()
	c.stream, c.previousCount = stream, previousCount
	c.mutex.Unlock()
	for id := previousCount + 1; ; id++ {
		var message []byte
		var isOpen bool
		select {
		case message, isOpen = <-stream.messages:
		default:
			if err := writer.Flush(); err != nil {
				return err
			}
			select {
			case message, isOpen = <-stream.messages:
			case <-c.ctx.Done():
				return errChannelClosed
			}
		}
		if !isOpen {
			return nil
		}
		_, _ = writer.Write(message) // The next write repeats its error.
		if _, err := fmt.Fprintf(writer, "id: %d\n", id); err != nil {
			return err
		}
		stream.queuedSize.Add(-getChargedSize(message))
	}
}

// subscribeEnd replaces the stream that has only the last event of v, for a viewer whom the channel does not reach at the end.
func (c *eventChannel) subscribeEnd(v *viewer) *eventStream {
	stream := newEventStream()
	stream.queueMessage([]byte(":\n\n")) // It sends the response's header.
	stop := context.AfterFunc(c.ctx, func() {
		stream.queueMessage(encodeEvent(getEndEvent(context.Cause(v.ctx))))
		close(stream.messages)
	})
	context.AfterFunc(stream.ctx, func() { stop() })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.endStream != nil {
		c.endStream.abort()
	}
	c.endStream = stream
	return stream
}
