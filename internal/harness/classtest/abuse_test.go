package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/timeline"
)

func TestRequestFloodIsRefusedAndDelaysNobody(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	students := c.joinStudents(2, cleanLink)
	flooder, classmate := students[0], students[1]
	const floodDuration = 3 * time.Second
	for index := range int(floodDuration / time.Millisecond) {
		c.Schedule(c.GetTime()+time.Duration(index)*time.Millisecond, func() {
			flooder.host.Call(func(now timeline.Instant) {
				// A full outbox only slows the flood.
				_, _ = flooder.Submit(now, class.Request{Kind: class.RequestRaiseHand + class.RequestKind(index%2)})
			})
		})
	}
	start := c.GetTime()
	c.RunFor(time.Second)
	asked := c.GetTime()
	if classmate.commitRequest(class.Request{Kind: class.RequestRaiseHand}); c.GetTime()-asked > 100*time.Millisecond {
		t.Errorf("a classmate's hand took %v", c.GetTime()-asked)
	}
	classmate.checkHears(teacher)
	c.RunUntil(start + floodDuration)
	counts := map[class.Refusal]int{}
	for _, answer := range flooder.answers {
		counts[answer.Refusal]++
	}
	// The limit is a burst of 30, and then 10 a second.
	if counts[0] < 30 || counts[0] > 60 || counts[class.RefusalRateLimited] == 0 {
		t.Errorf("%d requests were accepted and %d refused", counts[0], counts[class.RefusalRateLimited])
	}
}

// To a relay, a client that lies about its losses looks like one whose downlink has them.
func TestClientThatReportsAlmostEverythingMissingGetsBoundedRepairs(t *testing.T) {
	for name, lossRate := range map[string]float64{"70%": 0.7, "95%": 0.95, "100%": 1} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			teacher.layerCount, teacher.videoSize = 3, 2000
			students := c.joinStudents(2, cleanLink)
			greedy, classmate := students[0], students[1]
			c.RunFor(10 * time.Second)
			greedy.link.SetProfile(c.GetTime(),
				netem.Profile{Up: cleanLink, Down: netem.Params{Delay: cleanLink.Delay, LossRate: lossRate}})
			greedyStart, classmateStart := greedy.link.Down.GetStats().SentBytes, classmate.link.Down.GetStats().SentBytes
			for range 20 {
				classmate.checkHears(teacher)
			}
			ratio := float64(greedy.link.Down.GetStats().SentBytes-greedyStart) /
				float64(classmate.link.Down.GetStats().SentBytes-classmateStart)
			if t.Logf("ratio %.2f", ratio); ratio > 3 {
				t.Errorf("the client was sent %.1f times the bytes of a clean viewer of the top layer, expected at most 3", ratio)
			}
		})
	}
}
