package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
)

func TestRetentionOfAnUndatedClassStartsAtTheFirstCheck(t *testing.T) {
	classes, index := NewDirectory(), uint64(0)
	applyCommand := func(command directory.Command, conditions Conditions) []directory.ClassRecord {
		var output directoryOutput
		index++
		if err := classes.Apply(index, link.Address{}, AppendConditions(EncodeBody(&command), conditions), &output); err != nil {
			t.Fatal(err)
		}
		return output.result.Records
	}
	route := link.ClassRoute{StartUnixSeconds: 1}
	applyCommand(directory.Command{Token: 1, Operation: directory.OperationCreate, Name: "a", Route: route}, Conditions{})
	applyCommand(directory.Command{Token: 2, Operation: directory.OperationEnd, Route: link.ClassRoute{ID: 1}}, Conditions{})
	const retentionSeconds, firstCheck = 100, 1000
	for _, now := range []uint32{firstCheck, firstCheck + retentionSeconds, firstCheck + retentionSeconds + 1} {
		query := directory.Command{Operation: directory.OperationListEnded,
			Ended: directory.EndedQuery{ExpiryUnixSeconds: now - retentionSeconds}}
		expired := applyCommand(query, Conditions{UnixSeconds: now, RuleVersion: CurrentRules})
		if (len(expired) == 1) != (now > firstCheck+retentionSeconds) {
			t.Errorf("at %d the expired classes are %+v", now, expired)
		}
	}
	if changedIndex := classes.EncodePart(0).Index; changedIndex != 3 {
		t.Errorf("the directory's part has index %d, expected that of the first check, 3", changedIndex)
	}
}
