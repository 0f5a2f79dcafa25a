package selection

import "time"

// journal/source-selection.md has the measurements behind these values.
const (
	// pollInterval is the longest time between two calls of Update while the process runs.
	pollInterval = 20 * time.Millisecond
	// evidenceLifetime outlasts the interval between two answers of an idle parent.
	evidenceLifetime = 4 * time.Second
	// minStaleAge exceeds the interval at which a teacher without media shows that it is there.
	minStaleAge = 200 * time.Millisecond
	// maxLag exceeds a relay's tick plus the difference between the delays of two healthy paths.
	maxLag = 400 * time.Millisecond

	// An active parent that is silent for twice Conditions.MaxAge, and at least minResponseTimeout, is down even if
	// no other is heard. Loss adds its share of responseTimeoutPerLoss.
	minResponseTimeout     = 300 * time.Millisecond
	responseTimeoutPerLoss = 750 * time.Millisecond
	// The challenger's heartbeats must span the loss rate's share of failoverSpanPerLoss. A burst silences every
	// parent, and at its end any of them can be heard first.
	failoverSpanPerLoss = 300 * time.Millisecond
	// stageFailoverSpan is added for a core, whose shorter MaxAge a single burst often exceeds.
	stageFailoverSpan = 3 * pollInterval
	// For that span a link counts as losing assumedLossRate until it has been measured for measurementDuration.
	assumedLossRate     = 0.4
	measurementDuration = 3 * time.Second

	// dialInterval separates two dials while the first has no answer. Loss adds its share of dialIntervalPerLoss.
	dialInterval        = 200 * time.Millisecond
	dialIntervalPerLoss = 400 * time.Millisecond
	// urgentSearchDelay leaves the time to dial nine candidates within 3 s of a failure.
	urgentSearchDelay = 1100 * time.Millisecond
	// maxHandshakeCount of them fit a phone's link at once.
	maxHandshakeCount = 2
	// dialTimeout ends an unanswered dial for a standby.
	dialTimeout = 2500 * time.Millisecond
	// handshakeTimeout bounds the wait for a node that answers a dial, because a browser does not report that it has stopped.
	handshakeTimeout = 6 * time.Second
	// moveTimeout ends an attempt to move to a cheaper parent.
	moveTimeout = 4 * time.Second
	// diversityDelayFactor multiplies Config.StandbyDelay while the standby works, but shares the primary's domain.
	diversityDelayFactor = 5

	overloadCost = 1 << 8
)
