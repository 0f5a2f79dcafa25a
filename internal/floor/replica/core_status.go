package replica

import (
	"slices"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// queryCores asks for the statuses that the next tick carries.
func (s *service) queryCores(shard shardMachine, unixSeconds uint32) {
	query := floor.CoreQuery{UnixSeconds: unixSeconds, LogEpoch: floor.GetLogEpoch(s.group.hardState.GetTerm())}
	for _, core := range shard.ListWatchedCores() {
		s.group.sendMessage(core, floor.MessageCoreQuery, &query)
	}
}

// handleCoreStatus keeps the newest status of each core.
func (s *service) handleCoreStatus(_ timeline.Instant, core link.NodeID, status *floor.CoreStatus) {
	status.Node = core
	s.coreStatuses = append(slices.DeleteFunc(s.coreStatuses, func(older floor.CoreStatus) bool { return older.Node == core }), *status)
}
