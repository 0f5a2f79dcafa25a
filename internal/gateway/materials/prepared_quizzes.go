package materials

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/quizfile"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/link"
)

const (
	maxQuizzesRetryDelay = 200 * time.Millisecond
)

var errQuizzesChanged = httpapi.NewError(http.StatusConflict, api.CodeRefused,
	"another request has changed the prepared quizzes; read them, and repeat the change")

func (s *Service) readQuizzes(ctx context.Context, route link.ClassRoute) (api.PreparedQuizzes, error) {
	list := api.PreparedQuizzes{Quizzes: []api.PreparedQuiz{}}
	data, err := s.store.Directory.ReadFile(ctx, route, floor.PreparedQuizzesFile)
	if errors.Is(err, floorclient.ErrNoFile) {
		return list, nil
	} else if err != nil {
		return list, httpapi.NewUnavailableError(err)
	}
	var file quizzes.PreparedFile
	if err = floor.DecodeBody(data, &file); err == nil && file.Revision != 0 {
		list.Revision, err = file.Revision, json.Unmarshal(file.Data, &list.Quizzes)
	}
	return list, err
}

// GetQuizzes returns the prepared quizzes of a class.
func (s *Service) GetQuizzes(ctx context.Context, request *http.Request) (any, error) {
	record, err := s.store.FindReportedClass(ctx, request)
	if err == nil {
		err = s.store.WaitForInheritance(ctx, record)
	}
	if err != nil || record.IsDeleted {
		return api.PreparedQuizzes{Quizzes: []api.PreparedQuiz{}}, err
	}
	return s.readQuizzes(ctx, record.Route)
}

// parseQuizFile returns the quizzes in the body of request.
func parseQuizFile(request *http.Request) (list api.PreparedQuizzes, err error) {
	policy := request.URL.Query().Get("unsupported")
	if !slices.Contains([]string{"", "refuse", "skip"}, policy) {
		return list, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
			`parameter "unsupported" is %q, expected "refuse" or "skip"`, policy)
	}
	file, err := io.ReadAll(request.Body)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return list, httpapi.NewError(http.StatusRequestEntityTooLarge, api.CodeTooLarge,
			"file exceeds the limit of %d MiB for quizzes", quizfile.MaxFileSize>>20)
	} else if err == nil {
		list, err = quizfile.ParseFile(file, policy == "skip")
	}
	if err != nil {
		return list, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, "%s", err)
	}
	return list, nil
}

// ChangeQuizzes replaces the prepared quizzes for a PUT. For a POST it appends those that the list lacks, so a repetition adds nothing.
func (s *Service) ChangeQuizzes(ctx context.Context, request *http.Request) (any, error) {
	revision, err := httpapi.ParseParameter(request, "revision", 32, "the revision of the list")
	if err != nil {
		return nil, err
	}
	running, err := s.store.FindChangedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	release, err := s.uploads.classes.AcquireSlot(ctx, running.Name)
	if err != nil {
		return nil, err
	}
	defer release()
	list, err := parseQuizFile(request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := httpapi.RestartTimeout(ctx, request)
	defer cancel()
	for {
		stored, err := s.readQuizzes(ctx, running.GetRoute())
		if err != nil {
			return nil, err
		}
		hasRevision := request.URL.Query().Has("revision")
		if hasRevision && uint32(revision) != stored.Revision {
			return nil, errQuizzesChanged
		}
		changed := list
		if request.Method == http.MethodPost {
			isStored := func(added api.PreparedQuiz) bool {
				return slices.ContainsFunc(stored.Quizzes, func(quiz api.PreparedQuiz) bool { return reflect.DeepEqual(quiz, added) })
			}
			changed.Quizzes = append(slices.Clip(stored.Quizzes), slices.DeleteFunc(slices.Clone(list.Quizzes), isStored)...)
		}
		changed.Revision, err = s.storeQuizzes(ctx, running, changed.Quizzes, stored)
		if !errors.Is(err, errQuizzesChanged) {
			return changed, err
		}
		// Concurrent uploads discard each other's chunks.
		time.Sleep(rand.N(maxQuizzesRetryDelay))
	}
}

// storeQuizzes commits list one chunk at a time in place of stored, and returns its revision. After errQuizzesChanged, no copy of the
// write takes effect. An equal list has no chunk, and is committed too, so that no delayed earlier write can follow it.
func (s *Service) storeQuizzes(
	ctx context.Context, running api.Class, list []api.PreparedQuiz, stored api.PreparedQuizzes,
) (revision uint32, err error) {
	if len(list) > quizzes.MaxCount {
		return 0, httpapi.NewError(http.StatusConflict, api.CodeRefused, "class %q would have %d prepared quizzes, expected at most %d",
			running.Name, len(list), quizzes.MaxCount)
	}
	var encoded bytes.Buffer
	if revision = stored.Revision; !reflect.DeepEqual(list, stored.Quizzes) {
		encoder := json.NewEncoder(&encoded)
		encoder.SetEscapeHTML(false)
		revision, err = revision+1, encoder.Encode(list)
	}
	data := encoded.Bytes()
	write := floor.QuizzesWrite{Upload: quizzes.Upload{Digest: sha256.Sum256(data), Size: len(data)}, ExpectedRevision: stored.Revision}
	for err == nil {
		previous := write.Offset
		write.Data = data[write.Offset:min(write.Offset+floor.ChunkSize, len(data))]
		write.Offset, err = httpapi.RunLimited(ctx, s.uploads.shardWrites[running.Shard], 1, func() (int, error) {
			return s.store.Directory.WriteQuizzes(ctx, running.GetRoute(), write)
		})
		switch {
		case err == nil && write.Offset >= len(data):
			return revision, nil
		case err == nil && write.Offset <= previous, errors.Is(err, floorclient.RefusedError{Refusal: class.RefusalInvalid}):
			return 0, errQuizzesChanged
		}
	}
	return 0, store.DescribeWriteError(running.Name, err)
}
