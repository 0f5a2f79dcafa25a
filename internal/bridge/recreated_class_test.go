package bridge

import (
	"context"
	"errors"
	"testing"

	"github.com/pion/sdp/v3"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

// recreatedClass has replaced a class by another with its name and the ID 2.
type recreatedClass struct{ Gateway }

func (recreatedClass) FindClass(context.Context, string) (api.Class, error) {
	return api.Class{ID: 2}, nil
}

func (recreatedClass) CheckViewer(*auth.Claims, *api.Class) error { return nil }

func (recreatedClass) AdmitPerson(context.Context, auth.Claims, api.Request) (*api.Reply, error) {
	return &api.Reply{Class: api.Class{ID: 2}}, nil
}

func TestViewerGetsNoFeedOfAnEarlierClassWithTheSameName(t *testing.T) {
	pair, key := createPeerPair(t, false, false), feedKey{layer: client.LayerCount - 1}
	server := pair.server
	earlier := server.newFeed(key)
	server.mutex.Lock()
	server.config.Gateway, server.feeds[key] = recreatedClass{}, earlier
	server.mutex.Unlock()
	section := &sdp.MediaDescription{MediaName: sdp.MediaName{Media: "audio"}}
	section.WithCodec(111, "opus", audioClockRate, 2, "")
	// The feed is selected before the offer's text is refused.
	_, _ = server.startViewer(t.Context(), pair.session, &offer{audio: []*sdp.MediaDescription{section}})
	if selected := pair.viewer.feed; selected == nil || selected == earlier {
		t.Errorf("the viewer's feed is %p, expected a new one", selected)
	}
}

func TestPendingEncoderDoesNotConnectToALaterClassWithTheSameName(t *testing.T) {
	pair := createPeerPair(t, true, false)
	pair.server.config.Gateway = recreatedClass{}
	close(pair.connected)
	p := &publisher{session: pair.session, server: pair.server, classID: 1}
	if err := p.joinClass(auth.Claims{}); !errors.Is(err, errClassEnded) || p.teacher != nil {
		t.Errorf("error = %v with the client %p, expected %v without one", err, p.teacher, errClassEnded)
	}
}

func TestOfferReachesNoClassOfAnotherCourse(t *testing.T) {
	pair := createPeerPair(t, false, false)
	pair.server.config.Gateway = recreatedClass{}
	section := &sdp.MediaDescription{MediaName: sdp.MediaName{Media: "audio"}}
	section.WithCodec(111, "opus", audioClockRate, 2, "")
	_, err := pair.server.startViewer(t.Context(), pair.session,
		&offer{claims: auth.Claims{Course: "physics"}, audio: []*sdp.MediaDescription{section}})
	if refusal, isRefusal := errors.AsType[*api.Error](err); !isRefusal || refusal.Code != api.CodeForbidden {
		t.Errorf("error = %v, expected the code %s", err, api.CodeForbidden)
	}
}
