package gateway

import (
	"slices"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
)

// markLaggingReplicas takes the leader's word. A follower cannot see its lag while the news of each commit waits behind the entries.
func markLaggingReplicas(nodes []api.NodeStatus) {
	for _, node := range nodes {
		for index := 0; node.Report != nil && index < len(node.Report.Replicas); index++ {
			follower := &node.Report.Replicas[index]
			namesFollower := func(leader status.Replica) bool {
				return leader.Group == follower.Group && slices.Contains(leader.LaggingFollowers, node.ID)
			}
			if follower.IsServing && slices.ContainsFunc(nodes, func(other api.NodeStatus) bool {
				return other.ID == follower.Leader && other.Report != nil && slices.ContainsFunc(other.Report.Replicas, namesFollower)
			}) {
				node.Report.IsReady, follower.IsServing, follower.State = false, false, "catching up"
			}
		}
	}
}
