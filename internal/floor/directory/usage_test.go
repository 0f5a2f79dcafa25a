package directory

import (
	"testing"

	"zuhra.academy/classroom/internal/link"
)

func TestRepeatedUsageCountsOnceAcrossASnapshot(t *testing.T) {
	d, route := New(), link.ClassRoute{ID: 7}
	d.addEntry(classEntry{Record: ClassRecord{Name: "physics", Route: route}})
	var total Usage
	for index, token := range []uint64{1, 2, 1, 2, 3} {
		total = d.applyUsageCommand(uint64(index+1), &Command{Token: token, Route: route, Usage: []Usage{{7, 100, 10}, {8, 1, 1}}})
		var err error
		if d, err = Restore(uint64(index+1), d.EncodeSnapshot()); err != nil {
			t.Fatal(err)
		}
	}
	if expected := (Usage{SentBytes: 300, ViewerMilliseconds: 30}); total != expected {
		t.Errorf("total = %+v, expected %+v", total, expected)
	}
}
