package bridge

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
)

// Causes of a session's end.
var (
	errDeleted    = errors.New("the peer deleted the session")
	errReplaced   = errors.New("a newer session replaced this one")
	errBanned     = newError(http.StatusForbidden, api.CodeBanned, "the student is banned")
	errRemoved    = newError(http.StatusForbidden, api.CodeRemoved, "the student is removed for %v", class.RemovalDuration)
	errClassEnded = errors.New("the class has ended")
	errRolledBack = errors.New("floor control has been restored or recovered; connect again")
)

// owner has at most one session on a server.
type owner struct {
	className   string
	user        class.UserID
	isPublisher bool
	// isPending is set for a publisher until its peer has connected.
	isPending bool
}

// session is one peer connection, which lasts until ctx is canceled.
type session struct {
	id           string
	owner        owner
	peer         *webrtc.PeerConnection
	ctx          context.Context
	cancel       context.CancelCauseFunc
	hasConnected atomic.Bool
	// connected is closed when hasConnected is set.
	connected chan struct{}
	// stateChanged holds a value after a change of the peer's connection state.
	stateChanged chan struct{}
	// One of these is set before the session is listed.
	viewer    *viewer
	publisher *publisher
	// channel is nil unless a viewer has asked for its events on a data channel.
	channel atomic.Pointer[eventChannel]
}

// openSession returns a session that is not yet listed.
func (s *Server) openSession(claims auth.Claims, isPublisher bool) (*session, error) {
	opened := &session{
		id: rand.Text(), owner: owner{className: claims.Class, user: claims.User, isPublisher: isPublisher, isPending: isPublisher},
		connected: make(chan struct{}), stateChanged: make(chan struct{}, 1),
	}
	opened.ctx, opened.cancel = context.WithCancelCause(s.ctx)
	if err := s.createPeer(opened); err != nil {
		opened.cancel(err)
		return nil, fmt.Errorf("create peer connection: %w", err)
	}
	peer := opened.peer
	peer.OnConnectionStateChange(func(state webrtc.PeerConnectionState) {
		switch state {
		case webrtc.PeerConnectionStateConnected:
			if !opened.hasConnected.Swap(true) {
				close(opened.connected)
			}
		case webrtc.PeerConnectionStateFailed, webrtc.PeerConnectionStateClosed:
			opened.cancel(fmt.Errorf("the peer connection is %s", state))
		default:
		}
		select {
		case opened.stateChanged <- struct{}{}:
		default:
		}
	})
	timer := time.AfterFunc(connectTimeout, func() {
		if !opened.hasConnected.Load() {
			opened.cancel(fmt.Errorf("the peer did not connect within %v", connectTimeout))
		}
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return nil, errors.Join(newError(http.StatusServiceUnavailable, api.CodeUnavailable, "the gateway is stopping"), peer.Close())
	}
	s.tasks.Go(func() {
		<-opened.ctx.Done()
		timer.Stop()
		s.removeSession(opened)
		if channel := opened.channel.Load(); channel != nil {
			<-channel.ctx.Done()
		}
		log := s.config.Logger.Debug
		if isPublisher {
			log = s.config.Logger.Info
		}
		log("WebRTC session ended", "class", claims.Class, "user", claims.User, "is_publisher", isPublisher,
			"cause", errors.Join(context.Cause(opened.ctx), peer.Close()))
	})
	return opened, nil
}

// waitForConnection returns false if the session ends before its peer connects.
func (s *session) waitForConnection() bool {
	select {
	case <-s.connected:
	case <-s.ctx.Done():
	}
	return s.ctx.Err() == nil
}

// addSession lists added, unless it has ended, and ends its owner's previous session. Call it again once a publisher has connected.
func (s *Server) addSession(added *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if added.ctx.Err() != nil {
		return
	}
	if s.byOwner[added.owner] == added {
		delete(s.byOwner, added.owner)
		added.owner.isPending = false
	}
	if previous := s.byOwner[added.owner]; previous != nil {
		previous.cancel(errReplaced)
	}
	s.sessions[added.id], s.byOwner[added.owner] = added, added
}

func (s *Server) removeSession(removed *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, removed.id)
	if s.byOwner[removed.owner] == removed {
		delete(s.byOwner, removed.owner)
	}
}

// IsWatching reports whether user has a connected WHEP session in the class with id.
func (s *Server) IsWatching(id class.ID, user class.UserID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, listed := range s.sessions {
		if listed.owner.user == user && listed.viewer != nil && listed.viewer.feed.source.Load().GetClass().ID == id {
			return listed.peer.ConnectionState() == webrtc.PeerConnectionStateConnected
		}
	}
	return false
}

// answerOffer returns the complete answer, with the server's candidates.
func (s *Server) answerOffer(ctx context.Context, peer *webrtc.PeerConnection, offer string) (string, error) {
	if s.answerSlots.Acquire(ctx, 1) != nil {
		return "", newError(http.StatusServiceUnavailable, api.CodeUnavailable, "the gateway has too many offers; repeat the request")
	}
	defer s.answerSlots.Release(1)
	if err := peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: removeCandidates(offer)}); err != nil {
		return "", newError(http.StatusBadRequest, api.CodeInvalidRequest, "invalid SDP offer: %s", err)
	}
	gathered := webrtc.GatheringCompletePromise(peer)
	answer, err := peer.CreateAnswer(nil)
	if err == nil {
		err = peer.SetLocalDescription(answer)
	}
	if err != nil {
		return "", newError(http.StatusUnprocessableEntity, api.CodeInvalidRequest, "cannot answer the SDP offer: %s", err)
	}
	select {
	case <-gathered:
		// WHIP requires this attribute, which pion does not write.
		text := strings.ReplaceAll(peer.LocalDescription().SDP, "a=rtcp-mux\r\n", "a=rtcp-mux\r\na=rtcp-mux-only\r\n")
		return replaceCandidates(text, s.config.Address, s.config.SecondAddress), nil
	case <-ctx.Done():
		return "", ctx.Err()
	}
}
