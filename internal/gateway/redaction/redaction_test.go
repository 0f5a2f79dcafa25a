package redaction

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/questions"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/link"
)

// chunkStore holds files as a replica does, by the numbers of their chunks.
type chunkStore map[floor.FileID][]floor.Chunk

func (s chunkStore) writeChunks(chunks []floor.Chunk) {
	for _, chunk := range chunks {
		if int(chunk.Number) == len(s[chunk.File]) {
			s[chunk.File] = append(s[chunk.File], chunk)
		}
		s[chunk.File][chunk.Number] = chunk
	}
}

func (s chunkStore) readFile(file floor.FileID) (data []byte, _ error) {
	for _, chunk := range s[file] {
		data = append(data, chunk.Data...)
		if chunk.IsLast {
			break
		}
	}
	return data, nil
}

func TestErasuresRemoveExactlyTheirStudentsWithFewChunks(t *testing.T) {
	const pageCount = 3
	var (
		users    []class.UserID
		export   questions.Export
		creation floor.Erasure
	)
	random, store := rand.New(rand.NewPCG(1, 2)), chunkStore{}
	for pageIndex := range floor.FileID(pageCount) {
		page := report.Page{PageCount: pageCount}
		// Each page ends just behind a chunk, so that an erasure leaves a surplus one.
		for len(floor.EncodeBody(&page)) <= floor.ChunkSize {
			user := class.UserID(fmt.Sprintf("<%d>", len(users)))
			text := strings.Repeat("é", random.IntN(80)) + string(user)
			users, page.Students = append(users, user), append(page.Students, report.StudentRecord{User: user, Name: text})
			page.UncertainTimes = append(page.UncertainTimes, report.UncertainTime{User: user, Duration: 1})
			export.Questions = append(export.Questions,
				questions.ExportedQuestion{Question: questions.Question{User: user, Text: text, Reply: text}, Name: text})
		}
		creation.ReplaceFile(floor.FirstAttendanceFile+pageIndex, nil, floor.EncodeBody(&page))
	}
	creation.ReplaceFile(floor.QuestionsFile, nil, floor.EncodeBody(&export))
	store.writeChunks(creation.Chunks)

	for index := len(users) - 1; len(users) > len(export.Questions)-30; index = random.IntN(len(users)) {
		erasure, err := PlanErasure(users[index], store.readFile)
		if err != nil || len(erasure.Chunks) == 0 || len(erasure.Chunks) > 4 {
			t.Fatalf("the erasure of %s has %d chunks and the error %v, expected 1 to 4", users[index], len(erasure.Chunks), err)
		}
		store.writeChunks(erasure.Chunks)
		var stored []byte
		for _, chunks := range store {
			for _, chunk := range chunks {
				stored = append(stored, chunk.Data...)
			}
		}
		if bytes.Contains(stored, []byte(users[index])) {
			t.Fatalf("a chunk still names %s", users[index])
		}
		users = slices.Delete(users, index, index+1)
		for _, user := range users[max(index-5, 0):min(index+5, len(users))] {
			if count := bytes.Count(stored, []byte(user)); count != 7 {
				t.Fatalf("the files name the other student %s %d times, expected 7", user, count)
			}
		}
	}
}

func TestErasureBeforeACutoffKeepsALaterQuestionAndItsRow(t *testing.T) {
	var creation floor.Erasure
	page := report.Page{PageCount: 1, Students: []report.StudentRecord{{User: "u1", Name: "row"}}}
	export := questions.Export{Questions: []questions.ExportedQuestion{
		{Question: questions.Question{User: "u1", Text: "earlier", Generation: 1}},
		{Question: questions.Question{User: "u1", Text: "later", Generation: 2}},
	}}
	creation.ReplaceFile(floor.FirstAttendanceFile, nil, floor.EncodeBody(&page))
	creation.ReplaceFile(floor.QuestionsFile, nil, floor.EncodeBody(&export))
	store := chunkStore{}
	store.writeChunks(creation.Chunks)
	cutoff := floor.ErasureCutoff{Generation: 1}
	erasure, err := PlanErasureBefore(link.ClassRoute{ID: 1}, floor.ComputeUserDigest(1, "u1"), cutoff, store.readFile)
	store.writeChunks(erasure.Chunks)
	stored := string(store[floor.FirstAttendanceFile][0].Data) + string(store[floor.QuestionsFile][0].Data)
	if err != nil || strings.Contains(stored, "earlier") || !strings.Contains(stored, "later") || !strings.Contains(stored, "row") {
		t.Errorf("the files hold %q after the error %v", stored, err)
	}
}
