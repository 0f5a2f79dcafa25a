package erasure

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/tombstone"
)

func openTestCopy(path string) *Copy { return OpenCopy(path, slog.New(slog.DiscardHandler)) }

// newLargeTombstone returns a tombstone that fills a third of a page.
func newLargeTombstone(id tombstone.ID) *tombstone.Tombstone {
	return &tombstone.Tombstone{ID: id, Kind: tombstone.KindEnd, Classes: make([]class.ID, 4096)}
}

func TestReconciliationYieldsTheUnionAndNeverExposesARevokedDeletion(t *testing.T) {
	const lastID = 12
	revoked := []*tombstone.Tombstone{
		{ID: 1, Kind: tombstone.KindClassDeletion, Classes: []class.ID{7}},
		{ID: lastID, Kind: tombstone.KindClassUndeletion, Classes: []class.ID{7}, Through: 1},
	}
	for seed := range uint64(40) {
		random, path := rand.New(rand.NewPCG(seed, 0)), filepath.Join(t.TempDir(), "copy")
		gateway, peer := New(Config{}), openTestCopy(path)
		sets := []*tombstone.Set{&gateway.tombstones, &peer.tombstones}
		sets[seed%2].Add(revoked...)
		for id := tombstone.ID(2); id < lastID; id++ {
			sets[random.IntN(2)].Add(newLargeTombstone(id))
			sets[random.IntN(2)].Add(newLargeTombstone(id))
		}
		peer.isDirty = true
		for err := errors.ErrUnsupported; err != nil; {
			_, err = gateway.reconcile(func(request tombstone.Request) (tombstone.Reply, error) {
				if random.IntN(5) == 0 {
					return tombstone.Reply{}, os.ErrDeadlineExceeded
				}
				return peer.applyRequest(&request)
			})
			if sets[0].GetRemovals(7).ClassDeletionID != 0 || sets[1].GetRemovals(7).ClassDeletionID != 0 {
				t.Fatalf("seed %d: the revoked deletion is in force after a transfer with the error %v", seed, err)
			}
		}
		if own, stored := len(sets[0].ListAfter(0)), len(openTestCopy(path).tombstones.ListAfter(0)); own != lastID || stored != lastID {
			t.Fatalf("seed %d: the gateway has %d tombstones and the file %d, expected %d", seed, own, stored, lastID)
		}
	}
}

func TestCopyWithADamagedFileCountsAsLost(t *testing.T) {
	path := filepath.Join(t.TempDir(), "copy")
	deletion := &tombstone.Tombstone{ID: 1, Kind: tombstone.KindClassDeletion, Classes: []class.ID{7}}
	request := tombstone.Request{Added: []*tombstone.Tombstone{deletion}, IsComplete: true}
	if _, err := openTestCopy(path).applyRequest(&request); err != nil {
		t.Fatal(err)
	}
	intact, err := os.ReadFile(path)
	if reopened := openTestCopy(path); err != nil || !reopened.isComplete || reopened.tombstones.GetRemovals(7).ClassDeletionID != 1 {
		t.Fatalf("the intact file yields %+v with the error %v", reopened, err)
	}
	for index := range intact {
		flipped := append([]byte(nil), intact...)
		flipped[index] ^= 1
		for _, damaged := range [][]byte{flipped, intact[:index]} {
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			if reopened := openTestCopy(path); reopened.isComplete || reopened.tombstones.GetLastID() != 0 {
				t.Fatalf("the file with damage at byte %d yields %+v", index, reopened)
			}
		}
	}
}

func TestCopyConfirmsNothingWhileItCannotWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "copy")
	stored := openTestCopy(path)
	if err := os.MkdirAll(filepath.Join(path+".new", "obstacle"), 0o700); err != nil {
		t.Fatal(err)
	}
	for _, request := range []tombstone.Request{{Added: []*tombstone.Tombstone{newLargeTombstone(1)}}, {}} {
		if _, err := stored.applyRequest(&request); err == nil {
			t.Error("a request succeeds although the file lacks a tombstone")
		}
	}
	if err := os.RemoveAll(path + ".new"); err != nil {
		t.Fatal(err)
	}
	if _, err := stored.applyRequest(&tombstone.Request{}); err != nil || openTestCopy(path).tombstones.GetLastID() != 1 {
		t.Errorf("the next request has the error %v, or leaves the file without the tombstone", err)
	}
}
