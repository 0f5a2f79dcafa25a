package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// interruptLink cuts p's link for duration, calls duringOutage in its middle, and ends it with a new address.
func (p *person) interruptLink(params netem.Params, duration time.Duration, duringOutage func()) {
	c, outage := p.cluster, netem.Params{Outage: true}
	p.link.SetProfile(c.GetTime(), netem.Profile{Up: outage, Down: outage})
	p.link.SetProfile(c.GetTime()+duration, netem.Profile{Up: params, Down: params})
	c.RunFor(duration / 2)
	duringOutage()
	c.RunFor(duration / 2)
	p.host.Call(func(timeline.Instant) { _ = p.network.Network.(interface{ Rebind() error }).Rebind() })
}

func TestAudioAndAnswersResumeAtTheEndOfACarrierOutage(t *testing.T) {
	t.Parallel()
	const roundTrip = 100 * time.Millisecond
	params := netem.Params{Delay: roundTrip / 2}
	for _, milliseconds := range []int{1500, 2230, 3000, 4110, 5500, 5950, 6300, 8000, 12_070, 20_000} {
		duration := time.Duration(milliseconds) * time.Millisecond
		t.Run(duration.String(), func(t *testing.T) {
			c, _ := startClass(t, clusterOptions{})
			viewer := c.joinStudents(1, params)[0]
			c.RunFor(8 * time.Second)
			playedCount := len(viewer.played)
			var sequence uint32
			viewer.interruptLink(params, duration, func() { sequence = viewer.submitRequest(class.Request{Kind: class.RequestRaiseHand}) })
			returnedAt := c.GetTime()
			c.waitUntil("the hand is answered", 3*time.Second, func() bool {
				return viewer.answers[sequence].Outcome == class.OutcomeAccepted
			})
			answerDelay := c.GetTime() - returnedAt
			c.RunFor(4 * time.Second)
			if lossRate := viewer.GetStatus(viewer.host.GetInstant()).LossRate; lossRate > 0.01 {
				t.Errorf("the viewer's loss rate is %.2f after the outage, expected that of its lossless link", lossRate)
			}
			frames := viewer.played[playedCount-1:]
			lostCount := int(frames[len(frames)-1].Sequence-frames[0].Sequence) + 1 - len(frames)
			// The speech of the outage's last moments is still in time.
			recovered := duration - time.Duration(lostCount)*wire.AudioFrameDuration
			minRecovered, maxAnswerDelay := 650*time.Millisecond, 7*roundTrip/2
			if duration+roundTrip > stream.SilenceTimeout {
				minRecovered, maxAnswerDelay = minRecovered-2*roundTrip, maxAnswerDelay+roundTrip
			}
			if recovered < minRecovered || answerDelay > maxAnswerDelay {
				t.Errorf("%v of the outage's speech was played and the answer took %v, expected at least %v and at most %v",
					recovered, answerDelay, minRecovered, maxAnswerDelay)
			}
		})
	}
}
