package bridge

import (
	"bytes"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pion/sdp/v3"
	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

// channelViewer is a connected WHEP session whose remote peer records the data channel's bytes.
type channelViewer struct {
	*peerPair
	feed          *feed
	remoteChannel *webrtc.DataChannel
	mutex         sync.Mutex
	received      []byte
}

func connectChannelViewer(t *testing.T) *channelViewer {
	pair, key := createPeerPair(t, false, false), feedKey{layer: client.LayerCount - 1}
	v := &channelViewer{peerPair: pair, feed: pair.server.newFeed(key)}
	close(v.feed.ready)
	v.server.mutex.Lock()
	v.server.config.Gateway, v.server.feeds[key] = fixedLog{}, v.feed
	v.server.mutex.Unlock()
	v.remoteChannel = requireValue(v.remote.CreateDataChannel("", &webrtc.DataChannelInit{Negotiated: new(true), ID: new(uint16(0))}))
	v.remoteChannel.OnMessage(func(message webrtc.DataChannelMessage) {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.received = append(v.received, message.Data...)
	})
	requireValue(v.remote.AddTransceiverFromKind(webrtc.RTPCodecTypeVideo))
	description := requireValue(v.remote.CreateOffer(nil))
	requireSuccess(t, v.remote.SetLocalDescription(description))
	var parsed sdp.SessionDescription
	requireSuccess(t, parsed.UnmarshalString(description.SDP))
	answer := requireValue(v.server.startViewer(t.Context(), v.session, &offer{
		claims: auth.Claims{Role: auth.RoleModerator}, query: url.Values{"events": {"channel"}}, text: description.SDP,
		video: parsed.MediaDescriptions[:1], hasDataChannel: true,
	}))
	v.server.addSession(v.session)
	requireSuccess(t, v.remote.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer}))
	v.waitForID(t, `"type":"board"`)
	return v
}

// waitForID returns the ID of the next message that contains text.
func (v *channelViewer) waitForID(t *testing.T, text string) (id string) {
	t.Helper()
	pattern := regexp.MustCompile(text + `.*\n\nid: (\d+)\n`)
	waitUntil(t, "the viewer has "+text, func() bool {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		match := pattern.FindSubmatchIndex(v.received)
		if match != nil {
			id, v.received = string(v.received[match[2]:match[3]]), v.received[match[1]:]
		}
		return match != nil
	})
	return id
}

func (v *channelViewer) sendEventsAndPicture(pictureNumber int, events ...[]byte) {
	v.feed.mutex.Lock()
	defer v.feed.mutex.Unlock()
	for _, event := range events {
		v.feed.broadcastEvent(event)
	}
	v.feed.broadcastVideo(createPicture('K', 0, pictureNumber))
}

func (v *channelViewer) countHeldFrames() int {
	v.feed.mutex.Lock()
	defer v.feed.mutex.Unlock()
	v.viewer.releaseVideo(client.ReadClock())
	return len(v.viewer.heldVideo)
}

func (v *channelViewer) checkVideoOrder(t *testing.T) {
	t.Helper()
	v.sendEventsAndPicture(2, []byte("first"))
	v.sendEventsAndPicture(3, []byte("second"))
	for index, id := range []string{v.waitForID(t, "first"), v.waitForID(t, "second")} {
		if time.Sleep(5 * acknowledgmentInterval); v.countHeldFrames() != 2-index {
			t.Fatalf("%d frames wait before the acknowledgment of message %s, expected %d", v.countHeldFrames(), id, 2-index)
		}
		// An earlier acknowledgment can arrive after a later one.
		for _, text := range []string{id, "1", "invalid"} {
			requireSuccess(t, v.remoteChannel.SendText(text))
		}
		waitUntil(t, "the frame follows its event", func() bool { return v.countHeldFrames() == 1-index })
	}
}

func TestVideoWaitsForTheViewersOwnAcknowledgment(t *testing.T) {
	connectChannelViewer(t).checkVideoOrder(t)
}

func TestChannelRepeatsTheStateAfterAnOverflow(t *testing.T) {
	v := connectChannelViewer(t)
	events := [][]byte{bytes.Repeat([]byte("a"), 4*channelWindowSize)}
	for range 100 * eventQueueLength {
		events = append(events, []byte("{}"))
	}
	v.sendEventsAndPicture(1, events...)
	v.waitForID(t, `"type":"board"`)
	v.checkVideoOrder(t)
}

func TestChannelAndEventStreamHaveTheEnd(t *testing.T) {
	checkSessionEnd(t, true)
}

// The sessions run together, because a race of two timers once decided each.
func TestEventStreamHasTheEndThatTheChannelCannotDeliver(t *testing.T) {
	var sessions sync.WaitGroup
	for range 8 {
		sessions.Go(func() { t.Run("session", func(t *testing.T) { checkSessionEnd(t, false) }) })
	}
	sessions.Wait()
}

func checkSessionEnd(t *testing.T, isAcknowledged bool) {
	v := connectChannelViewer(t)
	server := httptest.NewServer(v.server)
	defer server.Close()
	response, err := server.Client().Get(server.URL + api.WHEPPath + "/" + v.id + "/events")
	requireSuccess(t, err)
	defer response.Body.Close()
	v.sendEventsAndPicture(1, bytes.Repeat([]byte("a"), 2*channelWindowSize))
	v.cancel(errBanned)
	if id := v.waitForID(t, `"reason":"banned"`); isAcknowledged {
		requireSuccess(t, v.remoteChannel.SendText(id))
	}
	var body bytes.Buffer
	requireValue(body.ReadFrom(response.Body))
	if actual, expected := strings.TrimLeft(body.String(), ":\n"), string(encodeEvent(getEndEvent(errBanned))); actual != expected {
		t.Errorf("the event stream is %.200q, expected %q", actual, expected)
	}
	waitUntil(t, "the peer connection closes", func() bool { return v.peer.ConnectionState() == webrtc.PeerConnectionStateClosed })
}

func TestOnlyLargeEventsWaitForTheBulkRate(t *testing.T) {
	v := connectChannelViewer(t)
	v.server.bulkLimiter.SetLimit(1)
	v.server.bulkLimiter.ReserveN(time.Now(), channelWindowSize)
	v.checkVideoOrder(t)
	v.sendEventsAndPicture(4, bytes.Repeat([]byte("a"), channelWindowSize))
	time.Sleep(10 * acknowledgmentInterval)
	requireSuccess(t, v.remote.Close())
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.received) >= eventChunkSize {
		t.Errorf("the viewer got %d bytes beyond the rate, expected fewer than %d", len(v.received), eventChunkSize)
	}
}
