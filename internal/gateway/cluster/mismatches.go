package cluster

import (
	"fmt"
	"maps"
	"slices"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
)

// findMismatches names the nodes that lack the most common value of a field which all should share. It ignores empty values.
func findMismatches(nodes []api.NodeStatus, field string, getValue func(*status.Report) string) map[string]string {
	namesByValue, common := make(map[string][]string), ""
	for _, node := range nodes {
		if node.Report == nil || getValue(node.Report) == "" {
			continue
		}
		value := getValue(node.Report)
		namesByValue[value] = append(namesByValue[value], node.Name)
		if len(namesByValue[value]) > len(namesByValue[common]) {
			common = value
		}
	}
	reference := fmt.Sprint(len(namesByValue[common]), " other nodes have")
	if len(namesByValue[common]) == 1 {
		reference = namesByValue[common][0] + " has"
	}
	delete(namesByValue, common)
	problemByName := make(map[string]string)
	for value, names := range namesByValue {
		for _, name := range names {
			problemByName[name] = fmt.Sprintf("%s has %s %s, but %s %s", name, field, value, reference, common)
		}
	}
	return problemByName
}

// listSettingNames returns, in ascending order, every key of a status.Report.Settings of nodes.
func listSettingNames(nodes []api.NodeStatus) []string {
	merged := map[string]string{}
	for _, node := range nodes {
		if node.Report != nil {
			maps.Copy(merged, node.Report.Settings)
		}
	}
	return slices.Sorted(maps.Keys(merged))
}

// findAllMismatches returns the result of findMismatches for the version, the keys and each setting.
func findAllMismatches(nodes []api.NodeStatus) []map[string]string {
	mismatches := []map[string]string{
		findMismatches(nodes, "version", func(r *status.Report) string { return r.Version }),
		findMismatches(nodes, "ticket keys", func(r *status.Report) string { return r.TicketKeys }),
		findMismatches(nodes, "proof key", func(r *status.Report) string { return r.ProofKey }),
		findMismatches(nodes, "token keys", func(r *status.Report) string { return r.TokenKeys }),
		findMismatches(nodes, "webhook keys", func(r *status.Report) string { return r.WebhookKeys }),
	}
	for _, name := range listSettingNames(nodes) {
		mismatches = append(mismatches, findMismatches(nodes, name, func(r *status.Report) string { return r.Settings[name] }))
	}
	return mismatches
}
