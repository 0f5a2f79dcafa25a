package fanout

import (
	"slices"
	"time"
)

const (
	// The subscribers of one class take the phases in groups, which share their blocks and find the class's frames in the CPU's caches.
	phaseGroupSize = 32
	// maxOffsetSize viewers of the reference mix take about 6 ms of each lossyTick, which causes no lag.
	maxOffsetSize = 600
)

// WakeInterval is the period at which a busy relay worker runs. Every phase and tick is a multiple of it.
const WakeInterval = lossyTick / 4

// phaseOffsets divides lossyTick, in the order of use.
var phaseOffsets = [...]time.Duration{0, 2 * WakeInterval, WakeInterval, 3 * WakeInterval}

// phaseTable staggers subscribers across the tick. A phase is a multiple of lossyTick plus an offset. Each offset costs
// blocks, parity and cold caches of its own, so one is filled before the next is used (journal/decisions/tick-length.md#fewer-phases).
type phaseTable struct {
	offsetSizes [len(phaseOffsets)]int
	// classCount counts the classes that have had a subscriber.
	classCount int
	// pacedCount counts the subscribers that have been given a phase of their own.
	pacedCount int
}

// classPhases is one class's state in a phaseTable. The classes start at consecutive phases, and each group takes the next one.
type classPhases struct{ firstGroup, addedCount int }

// addSubscriber returns the phase of a new subscriber of class.
func (t *phaseTable) addSubscriber(class *classPhases) time.Duration {
	if class.addedCount == 0 {
		class.firstGroup = t.classCount
		t.classCount++
	}
	class.addedCount++
	limit := max(slices.Min(t.offsetSizes[:])+1, maxOffsetSize)
	index := slices.IndexFunc(t.offsetSizes[:], func(size int) bool { return size < limit })
	t.offsetSizes[index]++
	return time.Duration(class.firstGroup+class.addedCount/phaseGroupSize)*lossyTick%phasePeriod + phaseOffsets[index]
}

func (t *phaseTable) removeSubscriber(phase time.Duration) {
	t.offsetSizes[slices.Index(phaseOffsets[:], phase%lossyTick)]--
}

// paceSubscriber moves a subscriber that has met a shared bottleneck out of its group, to the next wake-up in turn. The sends to one
// group leave in a single burst, which overflows a short queue or a policer even if the mean rate fits.
func (t *phaseTable) paceSubscriber(subscriber *Subscriber) {
	if subscriber.isPaced || !subscriber.Session.Path.IsShared() {
		return
	}
	t.removeSubscriber(subscriber.phase)
	t.pacedCount++
	subscriber.phase, subscriber.isPaced = time.Duration(t.pacedCount)*WakeInterval%phasePeriod, true
	t.offsetSizes[slices.Index(phaseOffsets[:], subscriber.phase%lossyTick)]++
}
