package fanout

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
)

func TestFullServerAdmitsOnlyForLastingRoomOrADeparture(t *testing.T) {
	const low, high = reservedIdleShare - 0.2, reservedIdleShare + 0.1
	for name, test := range map[string]struct {
		loads                        [2]link.Load
		departedCount, expectedCount int
	}{
		"lasting room":      {[2]link.Load{{IdleShare: high}, {IdleShare: high}}, 0, 50},
		"varying idle time": {[2]link.Load{{IdleShare: low}, {IdleShare: high}}, 0, 0},
		"handshake backlog": {[2]link.Load{{IdleShare: high, HandshakeWait: sheddingHandshakeWait}, {IdleShare: reservedIdleShare}}, 0, 0},
		"departures":        {[2]link.Load{{IdleShare: 0.15}, {IdleShare: 0.15}}, 7, 7},
	} {
		w := waitingList{servedCount: 1000 - test.departedCount, slotCount: 1000, waitingCount: 50}
		for range w.waitingCount {
			w.subscribers = append(w.subscribers, &Subscriber{service: service{isWaiting: true}, channel: &Channel{}})
		}
		admittedCount := 0
		for index := range 40 {
			w.serveOldest(test.loads[index%2], func(*Subscriber) { admittedCount++ })
		}
		if admittedCount != test.expectedCount {
			t.Errorf("%s: %d viewers were admitted, expected %d", name, admittedCount, test.expectedCount)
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
		w.schedule(now, now, &Subscriber{Session: stream.NewSession(now, &stream.Host{}, 0, stream.Policy{})})
	}
	servedCount := 0
	if w.serveDue(now, maxServedCount, func(*Subscriber) { servedCount++ }); servedCount != 3*maxServedCount {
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
	w.suspendNewest(append(slices.Clone(subscribers), &Subscriber{channel: small}), halvingLag, func(*Subscriber) {})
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
	w.suspendNewest([]*Subscriber{returning, newcomer}, halvingLag, func(*Subscriber) {})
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
	w.suspendNewest(slices.Clone(subscribers), halvingLag, func(*Subscriber) {})
	for _, subscriber := range subscribers {
		if expected := subscriber.Identity.User == "newest"; subscriber.service.isWaiting != expected {
			t.Errorf("isWaiting of %s is %t, expected %t", subscriber.Identity.User, !expected, expected)
		}
	}
}
