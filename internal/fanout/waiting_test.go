package fanout

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/cpu/prefetch"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
)

// loadedNetwork reports a constant load.
type loadedNetwork struct {
	link.Network
	load   link.Load
	policy link.HandshakePolicy
}

func (n *loadedNetwork) GetLoad() link.Load                             { return n.load }
func (n *loadedNetwork) SetHandshakePolicy(policy link.HandshakePolicy) { n.policy = policy }

func TestFullServerAdmitsRefusesAndSuspendsByItsLoadAndLag(t *testing.T) {
	const servedCount, period = 1000, lagTimeConstant
	const shortLag, longLag = 100 * time.Millisecond, 400 * time.Millisecond
	for name, test := range map[string]struct {
		// Each idle share and lag applies to every second period.
		idleShares     [2]float64
		lags           [2]time.Duration
		handshakeWait  time.Duration
		handshakeShare float64
		waitingCount   int
		expectedChange int
		expectedPolicy link.HandshakePolicy
	}{
		"room": {
			idleShares: [2]float64{0.2, 0.2}, waitingCount: 1000, expectedChange: 1, expectedPolicy: link.AdmitAllHandshakes,
		},
		"varying idle time": {idleShares: [2]float64{0, 0.2}, waitingCount: 200, expectedPolicy: link.RefuseStandbyHandshakes},
		"long list":         {waitingCount: 300, expectedPolicy: link.RefuseHandshakes},
		"audio before handshake": {
			handshakeWait: time.Second, handshakeShare: 0.2, waitingCount: 1000, expectedChange: 1, expectedPolicy: link.AdmitAllHandshakes,
		},
		"stalls": {
			lags: [2]time.Duration{longLag / 2, 0}, waitingCount: 1, expectedPolicy: link.RefuseStandbyHandshakes,
		},
		"lag": {
			lags: [2]time.Duration{shortLag, shortLag}, waitingCount: 1, expectedPolicy: link.RefuseHandshakes,
		},
		"long lag": {
			lags: [2]time.Duration{longLag, longLag}, waitingCount: 1, expectedChange: -1, expectedPolicy: link.RefuseHandshakes,
		},
	} {
		network := &loadedNetwork{}
		s, now := NewServer(stream.NewHost(network)), timeline.Instant(0).Add(time.Minute)
		s.overloadController.startedAt, s.overloadController.cpuLoad = now, 1
		s.overloadController.handshakeLoad = test.handshakeShare
		channel := NewChannel(&timeline.Clock{}, nil, nil)
		for index := range servedCount + test.waitingCount {
			identity := link.Identity{Role: link.RoleStudent, User: class.UserID(fmt.Sprint(index))}
			subscriber := s.AddSubscriber(now, link.ConnID(1+index), &identity, channel)
			s.waiting.isFull = index >= servedCount
			s.waiting.updateService(subscriber, true)
		}
		for index := range period / controlPeriod {
			now = now.Add(controlPeriod)
			network.load = link.Load{
				IdleShare: test.idleShares[index%2], HandshakeWait: test.handshakeWait, HandshakeShare: test.handshakeShare,
			}
			s.overloadController.minLag = test.lags[index%2]
			s.controlLoad(now)
		}
		if cmp.Compare(s.waiting.servedCount, servedCount) != test.expectedChange || network.policy != test.expectedPolicy {
			t.Errorf("%s: %d of formerly %d students are served with the policy %d, expected a change with the sign %d and the policy %d",
				name, s.waiting.servedCount, servedCount, network.policy, test.expectedChange, test.expectedPolicy)
		}
	}
}

func TestOnlyAFormerPrimaryReturnsToAFullServerWithoutWaiting(t *testing.T) {
	for _, wasPrimary := range []bool{false, true} {
		var w waitingList
		subscriber := &Subscriber{Identity: link.Identity{Role: link.RoleStudent}, channel: &Channel{}}
		for _, isBackup := range []bool{true, !wasPrimary} {
			subscriber.Subscription.IsBackup = isBackup
			w.updateService(subscriber, true)
		}
		w.updateService(subscriber, false)
		w.isFull, subscriber.Subscription.IsBackup = true, true
		if w.updateService(subscriber, true); subscriber.service.isWaiting == wasPrimary {
			t.Errorf("isWaiting and wasPrimary are both %t", wasPrimary)
		}
	}
}

func TestFullServerStaysOverloadedInAPeriodWithoutAVisit(t *testing.T) {
	s := NewServer(&stream.Host{})
	s.waiting.waitingCount = 1
	if s.controlLoad(timeline.Instant(0).Add(controlPeriod)); !s.host.State.IsOverloaded {
		t.Error("IsOverloaded is false while a student waits")
	}
}

func TestIdleSubscribersDoNotEndABatchOfVisits(t *testing.T) {
	const now = timeline.Instant(wheelSlotMicroseconds)
	var w wheel
	for range 3 * maxServedCount {
		w.schedule(now, now, &Subscriber{Session: stream.NewSession(now, stream.NewHost(nil), 0, stream.Policy{})})
	}
	servedCount := 0
	if w.serveDue(now, maxServedCount, new(prefetch.Queue), func(*Subscriber) { servedCount++ }); servedCount != 3*maxServedCount {
		t.Errorf("%d idle subscribers were served, expected %d", servedCount, 3*maxServedCount)
	}
}

func TestSuspensionSparesASmallClassBesideALargeOne(t *testing.T) {
	var w waitingList
	var subscribers []*Subscriber
	large, small := &Channel{}, &Channel{}
	for _, channel := range []*Channel{large, large, large, large, large, large, small, small} {
		subscriber := &Subscriber{channel: channel}
		w.startService(subscriber)
		subscribers = append(subscribers, subscriber)
	}
	w.suspendNewest(append(slices.Clone(subscribers), &Subscriber{channel: small}), 0.5, func(*Subscriber) {})
	for index, subscriber := range subscribers {
		if expected := index >= 2 && subscriber.channel == large; subscriber.service.isWaiting != expected {
			t.Errorf("isWaiting of subscriber %d is %t, expected %t", index, !expected, expected)
		}
	}
}

func TestSuspensionSparesAStudentWhoHasReturnedFromAFailover(t *testing.T) {
	var w waitingList
	channel := &Channel{}
	returning, newcomer := &Subscriber{channel: channel}, &Subscriber{channel: channel}
	w.startService(returning)
	w.endService(returning)
	w.startService(newcomer)
	returning.Subscription.IsBackup = true
	w.startService(returning)
	w.suspendNewest([]*Subscriber{returning, newcomer}, 0.5, func(*Subscriber) {})
	if returning.service.isWaiting || !newcomer.service.isWaiting {
		t.Errorf("isWaiting is %t after the return and %t for the newcomer", returning.service.isWaiting, newcomer.service.isWaiting)
	}
}

func TestSuspensionSparesAStudentWhoHasJustLeftTheStage(t *testing.T) {
	var w waitingList
	var subscribers []*Subscriber
	channel := &Channel{speakers: recentSpeakers{onStageAt: map[class.UserID]timeline.Instant{"speaker": 1}}}
	for _, user := range []class.UserID{"oldest", "newest", "speaker"} {
		subscriber := &Subscriber{Identity: link.Identity{User: user}, channel: channel}
		w.startService(subscriber)
		subscribers = append(subscribers, subscriber)
	}
	w.suspendNewest(slices.Clone(subscribers), 0.5, func(*Subscriber) {})
	for _, subscriber := range subscribers {
		if expected := subscriber.Identity.User == "newest"; subscriber.service.isWaiting != expected {
			t.Errorf("isWaiting of %s is %t, expected %t", subscriber.Identity.User, !expected, expected)
		}
	}
}
