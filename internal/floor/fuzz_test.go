package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
)

// A part comes from a disk, a backup or a peer. One that restores must be usable.
func FuzzRestorePart(f *testing.F) {
	commands := []Command{
		NewCommand(&teacher, &class.Request{Sequence: 1, Kind: class.RequestInvite, User: "a"}),
		NewCommand(&teacher, &class.Request{Sequence: 2, Kind: class.RequestBan, User: "b"}),
	}
	proposal := EncodeBody(&Batch{Commands: commands, Stamps: []StampReport{{Class: 1, Index: 1, Stamp: 5, legacyConfirmation: confirmed}}})
	for machine, seed := range map[StateMachine][]byte{
		NewShard(): proposal, NewDirectory(): EncodeBody(&directory.Command{Token: 1, Operation: directory.OperationCreate, Name: "a"}),
	} {
		for index := range uint64(2) {
			if err := machine.Apply(index+1, link.Address{Node: 11}, seed, &recordedOutput{}); err != nil {
				f.Fatal(err)
			}
			f.Add(encodeParts(machine)[0].Data)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for id, machine := range []StateMachine{NewDirectory(), NewShard()} {
			if _, err := machine.RestorePart(&Part{ID: PartID(id), Index: 1, Data: data}); err != nil {
				continue
			}
			part := machine.EncodePart(PartID(id))
			if _, err := machine.RestorePart(&part); err != nil {
				t.Errorf("%T cannot restore its own part: %v", machine, err)
			}
		}
	})
}
