package erasure

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/tombstone"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

// The release with disk format 9 has written the files in testdata/ledger, one of each kind, for the student u1 in log epoch 5 of shard 1.
func TestLedgerOfFormat9BecomesTombstonesThatSpareLaterData(t *testing.T) {
	const erasedAt = 1_800_000_000
	imported, paths, err := readLedger("testdata/ledger")
	if err != nil || len(paths) != 6 {
		t.Fatalf("the ledger has the files %v and the error %v", paths, err)
	}
	var set tombstone.Set
	for index, converted := range imported {
		converted.ID = tombstone.ID(index + 2)
	}
	// Class 9 has ended between the erasure and the upgrade.
	set.Add(append(imported, &tombstone.Tombstone{ID: 1, Kind: tombstone.KindEnd, Classes: []class.ID{9}})...)
	newCutoff := func(generation replicated.Generation) []tombstone.Cutoff {
		return []tombstone.Cutoff{{Generation: generation, UnixSeconds: erasedAt}}
	}
	beforeStart := []tombstone.Cutoff{{Generation: 5 << 32, VisitsThrough: 777, UnixSeconds: erasedAt}}
	for name, test := range map[string]struct {
		route    link.ClassRoute
		course   string
		expected []tombstone.Cutoff
	}{
		"ended class":         {link.ClassRoute{ID: 1, Shard: 1, LogEpoch: 5}, "", newCutoff(6<<32 - 1)},
		"future lesson":       {link.ClassRoute{ID: 2, Shard: 1, LogEpoch: 5}, "", beforeStart},
		"deleted class":       {link.ClassRoute{ID: 4, Shard: 1, LogEpoch: 5}, "", newCutoff(6<<32 - 1)},
		"earlier epoch":       {link.ClassRoute{ID: 8, Shard: 1, LogEpoch: 4, StartUnixSeconds: erasedAt}, "science", newCutoff(5<<32 - 1)},
		"another course":      {link.ClassRoute{ID: 8, Shard: 1, LogEpoch: 4, StartUnixSeconds: erasedAt}, "art", nil},
		"another shard":       {link.ClassRoute{ID: 8, Shard: 0, LogEpoch: 4, StartUnixSeconds: erasedAt}, "science", nil},
		"created later":       {link.ClassRoute{ID: 8, Shard: 1, LogEpoch: 4, StartUnixSeconds: erasedAt + 1}, "science", nil},
		"the erasure's epoch": {link.ClassRoute{ID: 9, Shard: 1, LogEpoch: 5, StartUnixSeconds: erasedAt}, "science", nil},
	} {
		var cutoffs []tombstone.Cutoff
		unconfirmed := unconfirmedErasures{tombstones: set.ListErasures(tombstone.Class{Route: test.route, Course: test.course})}
		for _, covering := range unconfirmed.indexStudents(true).find(test.route.ID, "u1") {
			if cutoffs = append(cutoffs, *covering.Cutoff); covering.GetLogEpoch(test.route.Shard) != 5 {
				t.Errorf("%s: the erasure is confirmed in log epoch %d, expected 5", name, covering.GetLogEpoch(test.route.Shard))
			}
		}
		if !slices.Equal(cutoffs, test.expected) || len(cutoffs) != len(unconfirmed.tombstones) {
			t.Errorf("%s: the cutoffs are %v of %d erasures, expected %v", name, cutoffs, len(unconfirmed.tombstones), test.expected)
		}
	}
	removals := set.GetRemovals(1)
	for _, listed := range [][]class.UserID{removals.Voices, removals.Names} {
		if !recording.ListsUser(1, recording.SelectForEpoch(listed, 5), "u1") || len(recording.SelectForEpoch(listed, 6)) > 0 {
			t.Errorf("the recording lists %q, expected u1 up to log epoch 5", listed)
		}
	}
}

func FuzzLedgerEntry(f *testing.F) {
	f.Add([]byte{0xa2, 0x04, 0x05, 0x02, 0xa0})
	f.Fuzz(func(t *testing.T, data []byte) {
		if converted, err := convertLedgerEntry(data); err == nil && converted.Kind != tombstone.KindRedaction && converted.Cutoff == nil {
			t.Errorf("the erasure %+v has no cutoff", converted)
		}
	})
}
