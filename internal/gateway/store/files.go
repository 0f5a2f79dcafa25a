package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/board"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/erasure"
	"zuhra.academy/classroom/internal/gateway/httpapi"
)

// readFile reads a file of a running or ended class. description names the file in an error.
func (s *Store) readFile(ctx context.Context, record directory.ClassRecord, file floor.FileID, description string) ([]byte, error) {
	if err := s.WaitForInheritance(ctx, record); err != nil {
		return nil, err
	}
	var data []byte
	err := floorclient.ErrNoFile
	// After a restore, the shard repeats a deletion a moment later than the directory.
	if !record.IsDeleted || file >= floor.FirstAuditFile {
		data, err = s.Directory.ReadFile(ctx, record.Route, file)
	}
	if errors.Is(err, floorclient.ErrNoFile) {
		return nil, httpapi.NewError(http.StatusNotFound, api.CodeNotFound,
			"%s of class %q with ID %d has been deleted, or has never existed", description, record.Name, record.Route.ID)
	} else if err != nil {
		return nil, httpapi.NewUnavailableError(err)
	}
	return data, nil
}

// ReadBoard returns the state after every committed event. It includes the pages that the teacher has not shown.
func (s *Store) ReadBoard(ctx context.Context, record directory.ClassRecord) (*class.State, error) {
	return s.ReadState(ctx, record, floor.BoardFile, "the board")
}

// ReadState reads a file that holds an encoded class.State.
func (s *Store) ReadState(
	ctx context.Context, record directory.ClassRecord, file floor.FileID, description string,
) (*class.State, error) {
	data, err := s.readFile(ctx, record, file, description)
	if err != nil {
		return nil, err
	}
	state, err := class.DecodeState(data)
	if err != nil {
		return nil, fmt.Errorf("decode %s of class %d: %w", description, record.Route.ID, err)
	}
	return &state, nil
}

// ReadSlide returns a JPEG, PNG or WebP image.
func (s *Store) ReadSlide(ctx context.Context, record directory.ClassRecord, id class.SlideID) ([]byte, error) {
	return s.readFile(ctx, record, floor.FileID(id), fmt.Sprint("slide ", id))
}

// ReadShownPages must follow the read of the board, so that a page whose slide is replaced between them counts as not shown.
func (s *Store) ReadShownPages(ctx context.Context, record directory.ClassRecord) (shown board.ShownPages, err error) {
	data, err := s.Directory.ReadFile(ctx, record.Route, floor.ShownPagesFile)
	if errors.Is(err, floorclient.ErrNoFile) {
		return shown, httpapi.NewError(http.StatusConflict, api.CodeRefused,
			"class %q started under a version that did not record which pages were shown", record.Name)
	} else if err != nil {
		return shown, httpapi.NewUnavailableError(err)
	}
	if err := floor.DecodeBody(data, &shown); err != nil {
		return shown, fmt.Errorf("decode the shown pages of class %d: %w", record.Route.ID, err)
	}
	return shown, nil
}

// ReadStudentFile is readFile for a file that names students. The reply must omit those for whom isErased is true.
func (s *Store) ReadStudentFile(
	ctx context.Context, record directory.ClassRecord, file floor.FileID, description string,
) (data []byte, isErased func(class.UserID) bool, err error) {
	isErased, err = s.Eraser.GuardRead(ctx, &record, func() (err error) {
		data, err = s.readFile(ctx, record, file, description)
		return err
	})
	if errors.Is(err, erasure.ErrPending) {
		err = httpapi.NewError(http.StatusServiceUnavailable, api.CodeUnavailable,
			"an erasure from class %q is pending after a restore of floor control; repeat the request", record.Name)
	}
	return data, isErased, err
}
