package bridge

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/sdp/v3"
	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/link"
)

const fixedSessionNumber = 42

func (fixedLog) NumberSession() uint64 { return fixedSessionNumber }

func (fixedLog) FindClass(context.Context, string) (api.Class, error) { return api.Class{}, nil }

func (fixedLog) CheckViewer(*auth.Claims, *api.Class) error { return nil }

type sessionRecorder struct{ sessionNumber atomic.Uint64 }

func (r *sessionRecorder) StartVisit(student link.Identity, _ client.ClassTime) func(time.Duration) {
	r.sessionNumber.Store(student.Session)
	return func(time.Duration) {}
}

// Floor control takes two visits with one session number for a failover, and counts the time between them.
func TestVisitHasItsSessionsNumber(t *testing.T) {
	pair, recorder := createPeerPair(t, false, false), &sessionRecorder{}
	server, key := pair.server, feedKey{layer: client.LayerCount - 1}
	server.config.Gateway, server.config.Visits = fixedLog{}, recorder
	source := requireValue(client.Connect(client.Options{}, func(client.Fingerprint) (*client.JoinReply, error) {
		return &client.JoinReply{}, nil
	}))
	defer source.Close()
	f := server.newFeed(key)
	f.source.Store(source)
	close(f.ready)
	server.mutex.Lock()
	server.feeds[key] = f
	server.mutex.Unlock()

	requireValue(pair.remote.AddTransceiverFromKind(webrtc.RTPCodecTypeAudio))
	description := requireValue(pair.remote.CreateOffer(nil))
	requireSuccess(t, pair.remote.SetLocalDescription(description))
	var parsed sdp.SessionDescription
	requireSuccess(t, parsed.UnmarshalString(description.SDP))
	answer := requireValue(server.startViewer(t.Context(), pair.session,
		&offer{claims: auth.Claims{Role: auth.RoleStudent}, text: description.SDP, audio: parsed.MediaDescriptions}))
	requireSuccess(t, pair.remote.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer}))
	waitUntil(t, "the visit starts with that number", func() bool { return recorder.sessionNumber.Load() == fixedSessionNumber })
}
