package replica

import (
	"slices"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/timeline"
)

// startMerge stands in for a real gateway's merge of the tombstones, without which the directory answers no lookup after a rollback.
// There are no copies to merge. It proposes nothing in a cluster that has had no rollback.
func (g *testGateway) startMerge() {
	followsRollback := func(replica *group) bool {
		return replica.id == floor.DirectoryGroup && (replica.hardState.GetTerm() >= epochTermCount || replica.recovery.isRestored)
	}
	for _, node := range g.cluster.nodes {
		if node != nil && slices.ContainsFunc(node.groups, followsRollback) {
			g.host.Call(func(now timeline.Instant) {
				g.RunCommand(now, directory.NewMergeCompletion(0), func(result directory.Result, _ error) {
					g.RunCommand(now, directory.NewMergeCompletion(result.LogEpoch), func(directory.Result, error) {})
				})
			})
			return
		}
	}
}
