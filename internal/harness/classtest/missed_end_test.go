package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestPeopleWhoAreOfflineAtTheEndLearnOfIt(t *testing.T) {
	for name, outage := range map[string]struct {
		duration  time.Duration
		isDeleted bool
	}{
		"hosted class": {12 * time.Second, false}, "dropped class": {3 * time.Minute, false},
		"deleted class that is hosted": {12 * time.Second, true}, "deleted class that is dropped": {3 * time.Minute, true},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
			people := []*person{teacher, speaker, viewer}
			for _, p := range people {
				p.setLink(netem.Params{Outage: true})
			}
			var ended directory.ClassRecord
			storeRecord := func(record directory.ClassRecord, err error) {
				teacher.failIf(err != nil, "the gateway's call failed", err)
				ended = record
			}
			c.gateway.Call(func(now timeline.Instant) { c.directory.EndClass(now, className, storeRecord) })
			if c.RunFor(500 * time.Millisecond); outage.isDeleted {
				c.gateway.Call(func(now timeline.Instant) { c.directory.DeleteClass(now, ended, floor.Actor{}, storeRecord) })
			}
			c.RunFor(outage.duration)
			for _, p := range people {
				p.setLink(cleanLink)
				p.waitUntilPhase(participant.PhaseEnded)
			}
		})
	}
}

func TestCoreThatHostsAnEndedClassAgainForwardsNoMedia(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.EndClass(now, className, func(directory.ClassRecord, error) {})
	})
	teacher.waitUntilPhase(participant.PhaseEnded)
	c.RunFor(2 * time.Minute)
	observer := c.addObserver()
	connectRaw(teacher.client, firstCore).publishAs(wire.StreamID{}, 200)
	if c.RunFor(time.Second); len(observer.frames) > 0 {
		t.Errorf("%d frames were forwarded", len(observer.frames))
	}
}
