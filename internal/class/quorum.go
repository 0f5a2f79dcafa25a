package class

import "time"

// NoQuorumReport answers no request. A core sends it every NoQuorumReportInterval while floor control has
// no quorum, and a client then refuses new promotions itself. Once sent, a promotion could only be reported
// as pending if that core died.
var NoQuorumReport = Answer{Outcome: OutcomeRefused, Refusal: RefusalNoQuorum}

const (
	// NoQuorumReportInterval is the period of NoQuorumReport.
	NoQuorumReportInterval = 100 * time.Millisecond
	// NoQuorumReportLifetime is how long a client acts on one. It covers a failover to the next core.
	NoQuorumReportLifetime = 500 * time.Millisecond
)
