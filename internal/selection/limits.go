package selection

import (
	"time"

	"zuhra.academy/classroom/internal/wire"
)

// journal/decisions/source-selection.md has the measurements behind these values.
const (
	// firstComparisonPeriod lets a joiner connect to its standby, and move there.
	firstComparisonPeriod = 1500 * time.Millisecond
	// maxLag exceeds a relay's tick plus the difference between the delays of two healthy paths.
	maxLag = 400 * time.Millisecond
	// fullRelayHoldTime replaces maxLag and Conditions.MaxAge for a full relay, which may read its own input that late.
	fullRelayHoldTime = time.Second
	// maxSlowPathDelay leaves the rest of wire.MaxAudioAge to the teacher's uplink and the viewer's link.
	maxSlowPathDelay = 750 * time.Millisecond
	// drainedQueueDelay exceeds the jitter of both directions, and leaves room for a handshake below maxLag.
	drainedQueueDelay = 150 * time.Millisecond
	// observationPeriod is the time in which a live node is heard on any usable link, even if it is idle. A heartbeat
	// expires after it, an unanswered dial and a move are abandoned, and a joiner has measured its loss.
	observationPeriod = 3500 * time.Millisecond

	// The loss rate's share of burstAllowancePerLoss lengthens each wait that a burst of loss could otherwise end.
	burstAllowancePerLoss = 300 * time.Millisecond
	// assumedLossRate applies to a joiner's failover.
	assumedLossRate = 0.4
	// From heavyLossRate on, the own link can silence a live parent for longer than its timeout.
	heavyLossRate = 0.1
	// stageFailoverSpan is added for a core, whose shorter MaxAge a single burst often exceeds.
	stageFailoverSpan = 3 * wire.HeartbeatInterval

	// dialInterval separates two dials while the first has no answer.
	dialInterval = 200 * time.Millisecond
	// urgentSearchDelay leaves the time to dial nine candidates within 3 s of a failure.
	urgentSearchDelay = 1100 * time.Millisecond
	// maxHandshakeCount of them fit a phone's link at once.
	maxHandshakeCount = 2
	// handshakeTimeout bounds the wait for a node that answers a dial, because a browser does not report that it has stopped.
	handshakeTimeout = 6 * time.Second
	// While the standby shares the primary's domain, Config.StandbyDelay grows with each failed dial, up to maxDiversityDelayFactor times.
	maxDiversityDelayFactor = 5

	overloadCost = 1 << 8
)
