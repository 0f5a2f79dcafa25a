package admission

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const testCost = 500 * time.Microsecond

// testLoop drives a Queue whose sessions are consecutive numbers.
type testLoop struct {
	Queue[int]
	now           timeline.Instant
	totalBusyTime time.Duration
	addedCount    int
	started       []int
}

func newTestLoop() *testLoop { return &testLoop{Queue: NewQueue[int](1, testCost), now: 1} }

func (l *testLoop) addEntries(count int, priority Priority, isReady bool) (last *Entry[int]) {
	for range count {
		last = l.Add(l.now, l.addedCount, priority)
		last.IsReady, l.addedCount = isReady, l.addedCount+1
	}
	return last
}

func (l *testLoop) runFor(duration time.Duration, idleShare float64) {
	for range duration / TickInterval {
		l.now, l.totalBusyTime = l.now.Add(TickInterval), l.totalBusyTime+time.Duration((1-idleShare)*float64(TickInterval))
		l.RecordBusyTime(l.now, l.totalBusyTime)
		l.Advance(l.now, l.addedCount, func(session int) { l.started = append(l.started, session) })
	}
}

func TestRateFollowsTheIdleTime(t *testing.T) {
	for _, test := range []struct {
		priority     Priority
		idleShare    float64
		expectedRate int
	}{
		{PriorityMedia, 1, 2000}, {PriorityMedia, 0.2, 800}, {PriorityMedia, 0, 200},
		{PriorityStandby, 1, 1000}, {PriorityStandby, 0.2, 200}, {PriorityStandby, 0, 40},
	} {
		l := newTestLoop()
		l.runFor(2*time.Second, test.idleShare)
		l.addEntries(3000, test.priority, true)
		l.runFor(time.Second, test.idleShare)
		if count := len(l.started); count < test.expectedRate*95/100 || count > test.expectedRate*105/100 {
			t.Errorf("%+v: %d handshakes started in a second", test, count)
		}
	}
}

func TestStudentsWithoutMediaStartInOrderAndBeforeStandbys(t *testing.T) {
	l := newTestLoop()
	promoted := l.addEntries(2, PriorityStandby, true)
	l.addEntries(1, PriorityMedia, false)
	l.addEntries(1, PriorityMedia, true).Remove()
	l.addEntries(2, PriorityMedia, true)
	promoted.Priority = PriorityMedia
	l.runFor(time.Second, 1)
	if expected := []int{1, 4, 5, 0}; !slices.Equal(l.started, expected) {
		t.Errorf("the sessions started in the order %v, expected %v", l.started, expected)
	}
}

func TestNewEntryDoesNotOvertakeTheBacklog(t *testing.T) {
	l := newTestLoop()
	if !l.TryStart(l.addEntries(1, PriorityMedia, true)) {
		t.Error("an idle loop did not start a handshake at once")
	}
	l.addEntries(1, PriorityMedia, true)
	l.Advance(l.now, 0, nil)
	if l.TryStart(l.addEntries(1, PriorityMedia, true)) {
		t.Error("a handshake started before an older one")
	}
}

func TestRefusalsLeaveTheRateUnchangedAndEndWithTheBacklog(t *testing.T) {
	l := newTestLoop()
	for l.GetRetryDelay(PriorityMedia, 0) == 0 {
		l.addEntries(1, PriorityMedia, true)
	}
	if expected := int(MaxWait/testCost) + 1; l.addedCount != expected {
		t.Errorf("an idle loop queued %d entries, expected %d", l.addedCount, expected)
	}
	if quietTime := l.entries[l.addedCount-1].GetQuietTime(l.now); quietTime != MaxQuietTime {
		t.Errorf("the last entry's quiet time is %v, expected %v", quietTime, MaxQuietTime)
	}
	l.runFor(MaxWait, 1)
	if len(l.started) != l.addedCount || l.GetRetryDelay(PriorityStandby, 0) != 0 {
		t.Errorf("after MaxWait, %d of %d handshakes have started, or a standby is still refused", len(l.started), l.addedCount)
	}
}

func TestPolicyRefusesDialersAlthoughTheQueueIsEmpty(t *testing.T) {
	for policy, expected := range map[link.HandshakePolicy][PriorityCount]bool{
		link.AdmitAllHandshakes: {false, false}, link.RefuseStandbyHandshakes: {false, true}, link.RefuseHandshakes: {true, true},
	} {
		l := newTestLoop()
		l.Policy = policy
		for priority := range PriorityCount {
			if delay := l.GetRetryDelay(priority, 7); (delay > 0) != expected[priority] {
				t.Errorf("policy %d, priority %d: the retry delay is %v, expected isRefused = %t",
					policy, priority, delay, expected[priority])
			}
		}
	}
}
