package tombstone

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

func TestSetSelectsTheSameDataInEveryOrder(t *testing.T) {
	epochs := []link.LogEpoch{5}
	tombstones := []*Tombstone{
		{ID: 1, Kind: KindEnd, Classes: []class.ID{1}},
		{ID: 2, Kind: KindErasure, ShardEpochs: epochs},
		{ID: 3, Kind: KindEnd, Classes: []class.ID{2}},
		{ID: 4, Kind: KindErasure, ShardEpochs: epochs},
		{ID: 5, Kind: KindErasure, ShardEpochs: epochs, Course: "art", Classes: []class.ID{2}},
		{ID: 6, Kind: KindClassDeletion, Classes: []class.ID{1, 2}},
		{ID: 7, Kind: KindClassUndeletion, Classes: []class.ID{1, 2}, Through: 6},
		{ID: 8, Kind: KindClassDeletion, Classes: []class.ID{2}},
		// This undeletion was delayed beyond the second deletion.
		{ID: 9, Kind: KindClassUndeletion, Classes: []class.ID{2}, Through: 6},
	}
	for seed := range uint64(20) {
		var set Set
		for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(2 * len(tombstones)) {
			set.Add(tombstones[index/2])
		}
		for name, test := range map[string]struct {
			Class
			expected []ID
		}{
			"ended first":                {Class{Route: link.ClassRoute{ID: 1, LogEpoch: 5}}, []ID{2, 4}},
			"ended between the erasures": {Class{Route: link.ClassRoute{ID: 2, LogEpoch: 5}}, []ID{4, 5}},
			"running at the erasures":    {Class{Route: link.ClassRoute{ID: 3, LogEpoch: 5}, Course: "art"}, nil},
			"dropped by a rollback":      {Class{Route: link.ClassRoute{ID: 3, LogEpoch: 4}, Course: "art"}, []ID{2, 4, 5}},
			"dropped, of another course": {Class{Route: link.ClassRoute{ID: 3, LogEpoch: 4}, Course: "music"}, []ID{2, 4}},
			"later, with a wrong clock":  {Class{Route: link.ClassRoute{ID: 3, LogEpoch: 4}, LastID: 4}, nil},
			"in a shard added later":     {Class{Route: link.ClassRoute{ID: 3, Shard: 1}}, nil},
		} {
			var ids []ID
			for _, erasure := range set.ListErasures(test.Class) {
				ids = append(ids, erasure.ID)
			}
			if !slices.Equal(ids, test.expected) {
				t.Errorf("seed %d, %s: the erasures are %v, expected %v", seed, name, ids, test.expected)
			}
		}
		expected := []Removals{
			{RecordingDeletionID: 6, HasDeletions: true}, {ClassDeletionID: 8, RecordingDeletionID: 8, HasDeletions: true},
		}
		if actual := []Removals{set.GetRemovals(1), set.GetRemovals(2)}; !reflect.DeepEqual(actual, expected) {
			t.Errorf("seed %d: the removals are %+v, expected %+v", seed, actual, expected)
		}
	}
}

func FuzzRequest(f *testing.F) {
	f.Add(replicated.Encode(&Request{ReadsPage: true, Added: []*Tombstone{nil, {ID: 2, Kind: KindErasure, Cutoff: &Cutoff{}}, {}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var request Request
		var set Set
		_ = replicated.Decode(data, &request)
		set.Add(request.Added...)
		set.ListErasures(Class{})
		digest := set.BuildReply(&request, true).Digest
		if added := set.Add(request.Added...); len(added) > 0 || set.GetDigest() != digest {
			t.Errorf("a repeated request adds %d tombstones", len(added))
		}
	})
}
