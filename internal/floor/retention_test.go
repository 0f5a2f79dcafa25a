package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/link"
)

func TestRetentionOfAnUndatedClassStartsAtTheFirstCheck(t *testing.T) {
	directory, index := NewDirectory(), uint64(0)
	applyCommand := func(command DirectoryCommand, conditions Conditions) []ClassRecord {
		var output directoryOutput
		index++
		if err := directory.Apply(index, link.Address{}, AppendConditions(EncodeBody(&command), conditions), &output); err != nil {
			t.Fatal(err)
		}
		return output.result.Records
	}
	route := link.ClassRoute{StartUnixSeconds: 1}
	applyCommand(DirectoryCommand{Token: 1, Operation: DirectoryCreate, Name: "a", Route: route}, Conditions{})
	applyCommand(DirectoryCommand{Token: 2, Operation: DirectoryEnd, Route: link.ClassRoute{ID: 1}}, Conditions{})
	const retentionSeconds, firstCheck = 100, 1000
	for _, now := range []uint32{firstCheck, firstCheck + retentionSeconds, firstCheck + retentionSeconds + 1} {
		query := DirectoryCommand{Operation: DirectoryListEnded, Ended: EndedQuery{ExpiryUnixSeconds: now - retentionSeconds}}
		expired := applyCommand(query, Conditions{UnixSeconds: now, RuleVersion: CurrentRules})
		if (len(expired) == 1) != (now > firstCheck+retentionSeconds) {
			t.Errorf("at %d the expired classes are %+v", now, expired)
		}
	}
	if changedIndex := directory.EncodePart(0).Index; changedIndex != 3 {
		t.Errorf("the directory's part has index %d, expected that of the first check, 3", changedIndex)
	}
}
