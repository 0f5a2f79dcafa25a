package main

import (
	"fmt"
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/config"
)

// reportStaleNodes names the nodes that differ from the cluster directory. That replaces the gateway's problems about the same
// fields, because a gateway can only take the most common value for the right one.
func reportStaleNodes(cluster *api.ClusterStatus, expected config.Digests) {
	for _, node := range cluster.Nodes {
		if node.Report == nil {
			continue
		}
		compareField := func(field, actual, expected string) {
			if actual == "" || expected == "" {
				return
			}
			prefix := fmt.Sprintf("%s has %s %s, but ", node.Name, field, actual)
			cluster.Problems = slices.DeleteFunc(cluster.Problems, func(problem string) bool { return strings.HasPrefix(problem, prefix) })
			if actual != expected {
				cluster.Problems = append(cluster.Problems, prefix+"the cluster directory has "+expected)
			}
		}
		compareField("cluster file", node.Report.Configuration, expected.ClusterFile)
		compareField("ticket keys", node.Report.TicketKeys, expected.TicketKeys)
		compareField("token keys", node.Report.TokenKeys, expected.TokenKeys)
	}
}
