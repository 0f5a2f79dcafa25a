package bridge

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

func TestOnlyALongSilenceIsDeductedFromAttendance(t *testing.T) {
	const connectedDuration = 10 * time.Second
	for silence, expected := range map[time.Duration]time.Duration{8 * time.Second: 28 * time.Second, 12 * time.Second: 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := &session{stateChanged: make(chan struct{}, 1)}
			s.ctx, s.cancel = context.WithCancelCause(t.Context())
			var state atomic.Int64
			holdState := func(held webrtc.PeerConnectionState, duration time.Duration) {
				state.Store(int64(held))
				s.stateChanged <- struct{}{}
				time.Sleep(duration)
			}
			go func() {
				// The session ends during the second silence, which therefore never counts.
				for range 2 {
					holdState(webrtc.PeerConnectionStateConnected, connectedDuration+disconnectedTimeout)
					holdState(webrtc.PeerConnectionStateDisconnected, silence-disconnectedTimeout)
				}
				s.cancel(nil)
			}()
			var attended time.Duration
			getState := func() webrtc.PeerConnectionState { return webrtc.PeerConnectionState(state.Load()) }
			s.trackVisits(getState, func() func(time.Duration) {
				startedAt := time.Now()
				return func(silence time.Duration) { attended += time.Since(startedAt) - silence }
			})
			if attended != expected {
				t.Errorf("with a silence of %v, the time attended is %v, expected %v", silence, attended, expected)
			}
		})
	}
}

type fixedStatus client.Status

func (s fixedStatus) GetStatus() (client.Status, error) { return client.Status(s), nil }

func (fixedStatus) SetProxiedAudience(int, int) error { return nil }

func TestRemovalEndsOnlyWithItsEvent(t *testing.T) {
	f := &feed{}
	f.model.State.Exclusions = class.Exclusions{"student": {Since: timeline.ClassOrigin}}
	v := &viewer{session: &session{owner: owner{user: "student"}}, isStudent: true}
	f.exchangeStatus(fixedStatus{Position: timeline.ClassOrigin.Add(time.Hour)})
	if err := f.checkExclusion(v); !errors.Is(err, errRemoved) {
		t.Errorf("after a step of the class clock, the error is %v, expected errRemoved", err)
	}
	f.model.State.Exclusions.Apply(&class.Event{Kind: class.EventUnban, User: "student"})
	if err := f.checkExclusion(v); err != nil {
		t.Errorf("after the removal's end, the error is %v", err)
	}
}
