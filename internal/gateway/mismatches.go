package gateway

import (
	"fmt"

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
