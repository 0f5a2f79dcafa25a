package fence

import "testing"

func TestWriteHistoryIsBoundedAndDecidesNoOlderFence(t *testing.T) {
	var history History
	for index := range uint64(2 * maxRecordCount) {
		history.AddRecord(Record{Index: index + 1})
	}
	canDecide := func(index uint64) bool {
		return history.CanDecide(1<<20, Write{Fence: &Fence{Index: index}})
	}
	if len(history.Records) != maxRecordCount || canDecide(maxRecordCount-1) || !canDecide(maxRecordCount) {
		t.Fatalf("the history has %d records after index %d", len(history.Records), history.DiscardedIndex)
	}
}
