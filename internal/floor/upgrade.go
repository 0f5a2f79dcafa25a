package floor

import (
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/board"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

// version2Class is what an upgrade needs of a class's part in format version 1 or 2.
type version2Class struct {
	Cores link.Cores `cbor:"2,keyasint"`
	// IsDeleted applies to the board and the slides. Report then holds the encoded pages of the attendance report,
	// unless that is deleted too.
	IsDeleted bool                `cbor:"8,keyasint"`
	Report    [][]byte            `cbor:"13,keyasint"`
	Slides    []board.SlideRecord `cbor:"20,keyasint"`
}

// UpgradeParts moves into files the slides and reports that a shard's parts hold in format version 2, in which each
// slide has a part with its ID above the 32 bits of its class's. parts is in order of class, then of slide.
func UpgradeParts(parts []Part) (upgraded []Part, changes []FileChange, err error) {
	slides := make(map[class.ID][]board.SlideRecord)
	for _, part := range parts {
		change := FileChange{Class: class.ID(part.ID), Index: part.Index}
		if slide := int(part.ID >> 32); slide != 0 {
			// If the class's part lacks the slide, the log or a peer still has all of its chunks.
			if records := slides[change.Class]; slide <= len(records) && len(part.Data) > 0 {
				change.Chunks = appendChunks(nil, FileID(slide), part.Data)
				change.Chunks[len(change.Chunks)-1].IsLast = len(part.Data) == records[slide-1].Image.Size
				changes = append(changes, change)
			}
			continue
		}
		var stored version2Class
		state, err := replicated.DecodeFirst(part.Data, &stored)
		if err != nil {
			return nil, nil, fmt.Errorf("decode class %d: %w", change.Class, err)
		}
		if stored.IsDeleted {
			archived := classSnapshot{}
			archived.ID, archived.Cores, archived.IsArchived, archived.FirstFile = change.Class, stored.Cores, true, FirstAuditFile
			for index, page := range stored.Report {
				archived.FirstFile, change.Chunks = FirstAttendanceFile, appendChunks(
					change.Chunks,
					FirstAttendanceFile+FileID(index),
					page,
				)
			}
			part.Data, changes = slices.Concat(EncodeBody(&archived), state), append(changes, change)
		}
		slides[change.Class], upgraded = stored.Slides, append(upgraded, part)
	}
	return upgraded, changes, nil
}

// UpgradeVersion3Proposal gives the rules of format 3 to a proposal without Conditions. The program of that format applied
// them to the entries of earlier formats too, and its own entries refer to the resulting event indexes.
func UpgradeVersion3Proposal(proposal []byte) (upgraded []byte, hasChanged bool) {
	if conditions, err := replicated.DecodeFirst(proposal, new(cbor.RawMessage)); err != nil || len(conditions) > 0 {
		return proposal, false
	}
	return AppendConditions(slices.Clip(proposal), Conditions{RuleVersion: replicated.RulesOfFormat3}), true
}
