package cluster

import (
	"fmt"

	"zuhra.academy/classroom/internal/api/status"
)

// findArchiveDifferences describes the archived classes whose files on the floor node with name differ from a leader's.
func findArchiveDifferences(name string, report *status.Report) (problems []string) {
	for _, replica := range report.Replicas {
		if len(replica.DifferingClasses) > 0 {
			problems = append(problems, fmt.Sprintf("the files of the class IDs %v on %s differ from those of the leader of shard %d; "+
				"copy the data directory of the replica that differs from the others, then restart it with an empty one",
				replica.DifferingClasses, name, replica.Group))
		}
	}
	return problems
}
