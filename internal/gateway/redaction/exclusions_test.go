package redaction

import (
	"bytes"
	"fmt"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/timeline"
)

func TestErasureRemovesTheIDFromBansAndAuditRecords(t *testing.T) {
	state := class.State{Exclusions: class.Exclusions{"graduate": {Since: timeline.ClassOrigin, IsBan: true}}}
	for file, data := range map[floor.FileID][]byte{
		floor.BoardFile:      class.AppendState(nil, &state),
		floor.FirstAuditFile: floor.EncodeBody(&floor.AuditRecord{Action: floor.AuditBan, Student: "graduate"}),
	} {
		var creation floor.Erasure
		creation.ReplaceFile(file, nil, data)
		store := chunkStore{}
		store.writeChunks(creation.Chunks)
		erasure, err := PlanErasure("graduate", store.readFile)
		if err != nil {
			t.Fatal(err)
		}
		if store.writeChunks(erasure.Chunks); bytes.Contains(store[file][0].Data, []byte("graduate")) {
			err = fmt.Errorf("file %d has the student's ID", file)
		}
		knownbug.ExpectFailure(t, "K112", err)
	}
}
