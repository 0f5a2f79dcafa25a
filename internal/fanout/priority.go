package fanout

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/cpu/prefetch"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// The small classes together have at most one in smallClassDivisor of the served viewers, and so cannot starve the others.
	smallClassDivisor = 4
	// The minor classes together have at most one in minorClassDivisor, so their short ticks add at most a tenth to the minimal service.
	minorClassDivisor = 16
	// Fewer than minCrowdCount viewers delay nobody.
	minCrowdCount = 32
)

// visitSchedule serves the small classes first, so that a server's lag stays in the classes that cause it.
type visitSchedule struct{ small, large wheel }

func (v *visitSchedule) schedule(now, deadline timeline.Instant, subscriber *Subscriber) {
	if subscriber.channel.load.isSmall && !subscriber.service.isWaiting {
		v.small.schedule(now, deadline, subscriber)
	} else {
		v.large.schedule(now, deadline, subscriber)
	}
}

// cancel drops the visit that subscriber is due for.
func (*visitSchedule) cancel(subscriber *Subscriber) { subscriber.dueSlot = 0 }

// serveDue serves one batch of each wheel, and returns the next deadline. serve gets the lag of its own visit.
func (v *visitSchedule) serveDue(now timeline.Instant, pending *prefetch.Queue, serve func(*Subscriber, time.Duration)) timeline.Instant {
	for _, w := range [...]*wheel{&v.small, &v.large} {
		w.serveDue(now, maxServedCount, pending, func(subscriber *Subscriber) { serve(subscriber, w.getLag(now)) })
	}
	return max(min(v.small.getDeadline(), v.large.getDeadline()), now)
}

// getLargeClassLag returns for how long the next visit to a class that is not small has been due.
func (v *visitSchedule) getLargeClassLag(now timeline.Instant) time.Duration {
	return now.Sub(min(v.large.getDeadline(), now))
}

// markSmallClasses sets channelLoad.isSmall and isMinor of channels, which it sorts. A small class has at most half of the
// largest one's viewers.
func markSmallClasses(channels []*Channel, servedCount int) {
	slices.SortStableFunc(channels, func(a, b *Channel) int { return cmp.Compare(a.load.servedCount, b.load.servedCount) })
	smallCount := 0
	for _, channel := range channels {
		smallCount += channel.load.servedCount
		channel.load.isSmall = servedCount >= minCrowdCount && smallCount <= servedCount/smallClassDivisor &&
			2*channel.load.servedCount <= channels[len(channels)-1].load.servedCount
		channel.load.isMinor = channel.load.isSmall && smallCount <= servedCount/minorClassDivisor
	}
}
