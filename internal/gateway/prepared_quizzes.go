package gateway

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"reflect"
	"slices"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/gateway/quizfile"
	"zuhra.academy/classroom/internal/link"
)

const quizzesPath = classPath + "/quizzes"

var errQuizzesChanged = newError(http.StatusConflict, api.CodeRefused,
	"another request has changed the prepared quizzes; read them, and repeat the change")

func (g *Gateway) readQuizzes(ctx context.Context, route link.ClassRoute) (api.PreparedQuizzes, error) {
	list := api.PreparedQuizzes{Quizzes: []api.PreparedQuiz{}}
	data, err := g.config.Directory.ReadFile(ctx, route, floor.PreparedQuizzesFile)
	if errors.Is(err, floorclient.ErrNoFile) {
		return list, nil
	} else if err != nil {
		return list, newUnavailableError(err)
	}
	var file quizzes.PreparedFile
	if err = floor.DecodeBody(data, &file); err == nil && file.Revision != 0 {
		list.Revision, err = file.Revision, json.Unmarshal(file.Data, &list.Quizzes)
	}
	return list, err
}

func (g *Gateway) getQuizzes(ctx context.Context, request *http.Request) (any, error) {
	record, err := g.findReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	return g.readQuizzes(ctx, record.Route)
}

// parseQuizFile returns the quizzes in the body of request.
func parseQuizFile(request *http.Request) (list api.PreparedQuizzes, err error) {
	policy := request.URL.Query().Get("unsupported")
	if !slices.Contains([]string{"", "refuse", "skip"}, policy) {
		return list, newError(http.StatusBadRequest, api.CodeInvalidRequest,
			`parameter "unsupported" is %q, expected "refuse" or "skip"`, policy)
	}
	file, err := io.ReadAll(request.Body)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return list, newError(http.StatusRequestEntityTooLarge, api.CodeTooLarge,
			"file exceeds the limit of %d MiB for quizzes", quizfile.MaxFileSize>>20)
	} else if err == nil {
		list, err = quizfile.ParseFile(file, policy == "skip")
	}
	if err != nil {
		return list, newError(http.StatusBadRequest, api.CodeInvalidRequest, "%s", err)
	}
	return list, nil
}

// changeQuizzes replaces the prepared quizzes for a PUT. For a POST it appends those that the list lacks, so a repetition adds nothing.
func (g *Gateway) changeQuizzes(ctx context.Context, request *http.Request) (any, error) {
	revision, err := parseParameter(request, "revision", 32, "the revision of the list")
	if err != nil {
		return nil, err
	}
	running, err := g.findChangedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	release, err := g.uploads.classes.acquireSlot(ctx, running.Name)
	if err != nil {
		return nil, err
	}
	defer release()
	list, err := parseQuizFile(request)
	if err != nil {
		return nil, err
	}
	stored, err := g.readQuizzes(ctx, running.GetRoute())
	if err != nil {
		return nil, err
	}
	if request.Method == http.MethodPost {
		list.Quizzes = append(slices.Clip(stored.Quizzes), slices.DeleteFunc(list.Quizzes, func(added api.PreparedQuiz) bool {
			return slices.ContainsFunc(stored.Quizzes, func(quiz api.PreparedQuiz) bool { return reflect.DeepEqual(quiz, added) })
		})...)
	}
	list.Revision = stored.Revision
	switch {
	case reflect.DeepEqual(list.Quizzes, stored.Quizzes):
		return list, nil
	case request.URL.Query().Has("revision") && uint32(revision) != stored.Revision:
		return nil, errQuizzesChanged
	case len(list.Quizzes) > quizzes.MaxCount:
		return nil, newError(http.StatusConflict, api.CodeRefused, "class %q would have %d prepared quizzes, expected at most %d",
			running.Name, len(list.Quizzes), quizzes.MaxCount)
	}
	list.Revision++
	return list, g.storeQuizzes(ctx, running, list.Quizzes, stored.Revision)
}

// storeQuizzes commits list one chunk at a time, in place of the list with revision.
func (g *Gateway) storeQuizzes(ctx context.Context, running api.Class, list []api.PreparedQuiz, revision uint32) error {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(list)
	data := encoded.Bytes()
	write := floor.QuizzesWrite{Upload: quizzes.Upload{Digest: sha256.Sum256(data), Size: len(data)}, ExpectedRevision: revision}
	for err == nil && write.Offset < len(data) {
		previous := write.Offset
		write.Data = data[write.Offset:min(write.Offset+floor.ChunkSize, len(data))]
		write.Offset, err = runLimited(ctx, g.uploads.shardWrites[running.Shard], 1, func() (int, error) {
			return g.config.Directory.WriteQuizzes(ctx, running.GetRoute(), write)
		})
		if err == nil && write.Offset <= previous {
			return errQuizzesChanged
		}
	}
	if errors.Is(err, floorclient.RefusedError{Refusal: class.RefusalInvalid}) {
		return errQuizzesChanged
	}
	return describeWriteError(running.Name, err)
}
