package floor

import (
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
)

// Directory is the StateMachine of DirectoryGroup: a directory.Directory, stored as one part.
type Directory struct{ state *directory.Directory }

// NewDirectory returns an empty directory.
func NewDirectory() *Directory { return &Directory{state: directory.New()} }

// Apply implements StateMachine for an encoded directory.Command.
func (d *Directory) Apply(index uint64, origin link.Address, proposal []byte, output Output) error {
	result, err := d.state.Apply(index, proposal)
	if result != nil {
		output.SendDirectoryResult(origin, *result)
	}
	return err
}

// GetRemnantIndex implements StateMachine.
func (d *Directory) GetRemnantIndex() uint64 { return d.state.GetRemnantIndex() }

// ListParts implements StateMachine.
func (d *Directory) ListParts(afterIndex uint64) []PartID {
	if d.state.GetChangedIndex() <= afterIndex {
		return nil
	}
	return []PartID{0}
}

// EncodePart implements StateMachine.
func (d *Directory) EncodePart(PartID) Part {
	return Part{Index: d.state.GetChangedIndex(), Data: d.state.EncodeSnapshot()}
}

// RestorePart implements StateMachine.
func (d *Directory) RestorePart(part *Part) (bool, error) {
	if d.state.GetChangedIndex() > part.Index {
		return false, nil
	}
	restored, err := directory.Restore(part.Index, part.Data)
	if err == nil {
		d.state = restored
	}
	return err == nil, err
}
