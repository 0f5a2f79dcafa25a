package node

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
)

type memoryWitness struct{ kernel.Witness }

func (*memoryWitness) Close() error { return nil }

func TestGatewayInheritsOnlyItsLastListAndOnlyAfterAShortStop(t *testing.T) {
	const sessionTime, stoppedAt = 1000 * time.Hour, time.Hour
	for name, test := range map[string]struct {
		isWriteLost, isRebooted, expectsList bool
		downtime                             time.Duration
	}{
		"a restart":            {downtime: time.Minute, expectsList: true},
		"a long stop":          {downtime: maxInheritanceAge + time.Second},
		"an old file":          {isWriteLost: true},
		"the machine's reboot": {isRebooted: true},
	} {
		t.Run(name, func(t *testing.T) {
			var file []storedClassList
			first := classListStore{saveList: func(list []storedClassList) { file = list }, witness: &memoryWitness{}}
			first.recordRead(storedClassList{Digest: 1, Records: []directory.ClassRecord{{Name: "old"}}}, 0, 0)
			if test.isWriteLost {
				first.saveList = func([]storedClassList) {}
			}
			first.recordRead(storedClassList{Digest: 2, Records: []directory.ClassRecord{{Name: "new"}}}, 0, 0)
			first.recordRead(storedClassList{}, sessionTime, stoppedAt)
			second := classListStore{witness: first.witness}
			if test.isRebooted {
				second.witness = &memoryWitness{}
			}
			records, reading := second.inheritList(file, stoppedAt+test.downtime)
			isInherited := len(records) == 1 && records[0].Name == "new" && reading == sessionTime+test.downtime
			if test.expectsList && !isInherited || !test.expectsList && records != nil {
				t.Errorf("records = %+v and session time = %v, expected the last list: %v", records, reading, test.expectsList)
			}
			second.recordRead(storedClassList{}, 0, stoppedAt+test.downtime)
			third := classListStore{witness: second.witness}
			if records, _ := third.inheritList(file, stoppedAt+test.downtime); (records != nil) != test.expectsList {
				t.Errorf("after another restart, records = %+v, expected the last list: %v", records, test.expectsList)
			}
		})
	}
}
