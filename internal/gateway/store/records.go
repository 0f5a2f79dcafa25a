package store

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/readcache"
)

const (
	// ChangingNotesLifetime bounds the age of a running class's notes, and the delay of a ban or a deletion.
	ChangingNotesLifetime = 2 * time.Second
	// FinalNotesLifetime applies to what no longer changes.
	FinalNotesLifetime = 10 * time.Minute
	maxReadCacheSize   = 256 << 20
	maxBoardReadCount  = 4
	// NotesTimeout bounds a request for notes.
	NotesTimeout = 30 * time.Second
	// BoardReadTimeout lets the read of a board outlast the request that has started it, and serve its repetition.
	BoardReadTimeout = 2 * time.Minute
)

// checkNoEarlierClass returns a 409 error if an undeleted class precedes newest and has its name.
func (s *Store) checkNoEarlierClass(ctx context.Context, newest directory.ClassRecord) error {
	for record, err := range s.IterateEndedClasses(ctx, directory.EndedQuery{Name: newest.Name, Before: newest.Route.ID}) {
		if err != nil {
			return httpapi.NewUnavailableError(err)
		}
		if !record.IsDeleted {
			return httpapi.NewError(http.StatusConflict, api.CodeRefused,
				"several classes have the name %q, including those with the IDs %d and %d; select one by its ID",
				newest.Name, newest.Route.ID, record.Route.ID)
		}
	}
	return nil
}

// IterateEndedClasses yields the classes of all pages of query, the newest first. It ends after an error.
func (s *Store) IterateEndedClasses(ctx context.Context, query directory.EndedQuery) iter.Seq2[directory.ClassRecord, error] {
	return func(yield func(directory.ClassRecord, error) bool) {
		for {
			records, err := s.Directory.ListEndedClasses(ctx, query)
			if err != nil {
				yield(directory.ClassRecord{}, err)
				return
			}
			for _, record := range records {
				query.Before = record.Route.ID
				if !yield(record, nil) {
					return
				}
			}
			if len(records) < directory.EndedPageLength {
				return
			}
		}
	}
}

// FindReportedClass returns the class that the request's path and its parameter "id" name. It may have ended.
func (s *Store) FindReportedClass(ctx context.Context, request *http.Request) (directory.ClassRecord, error) {
	id, err := httpapi.ParseParameter(request, "id", 32, "the ID of a class")
	if err != nil {
		return directory.ClassRecord{}, err
	}
	return s.LookUpRecord(ctx, request.PathValue("name"), class.ID(id))
}

// LookUpRecord is Directory.LookupClass with the API's errors.
func (s *Store) LookUpRecord(ctx context.Context, name string, id class.ID) (directory.ClassRecord, error) {
	record, err := s.Directory.LookupClass(ctx, name, id)
	switch {
	case errors.Is(err, floorclient.ErrClassNotFound) && id != 0:
		err = httpapi.NewError(http.StatusNotFound, api.CodeNotFound, "no class has the name %q and the ID %d", name, id)
	case errors.Is(err, floorclient.ErrClassNotFound) || errors.Is(err, floorclient.ErrClassName):
		err = httpapi.NewError(http.StatusNotFound, api.CodeNotFound, "no class has had the name %q", name)
	case err != nil:
		err = httpapi.NewUnavailableError(err)
	}
	return record, err
}

// GetCacheKey includes the log epoch of the class's shard, because a restore can take the class back to an earlier state.
func (s *Store) GetCacheKey(record directory.ClassRecord, parts ...any) string {
	epoch, _ := s.GetLogEpoch(record.Route.Shard)
	return fmt.Sprint(record.Route.ID, record.Route.StartUnixSeconds, epoch, parts)
}

// LoadClassRecord is FindReportedClass for requests that a whole audience makes.
func (s *Store) LoadClassRecord(ctx context.Context, request *http.Request) (directory.ClassRecord, error) {
	id, err := httpapi.ParseParameter(request, "id", 32, "the ID of a class")
	if err != nil {
		return directory.ClassRecord{}, err
	}
	return s.LoadRecord(ctx, request.PathValue("name"), class.ID(id))
}

// LoadRecord is LookUpRecord for requests that a whole audience makes.
func (s *Store) LoadRecord(ctx context.Context, name string, id class.ID) (directory.ClassRecord, error) {
	key := fmt.Sprint("class/", s.GetRecordVersion(), id, "/", name)
	return readcache.Load(ctx, s.Reads, key, httpapi.DirectoryTimeout,
		func(ctx context.Context) (readcache.Result[directory.ClassRecord], error) {
			record, err := s.LookUpRecord(ctx, name, id)
			return readcache.Result[directory.ClassRecord]{Value: record, Lifetime: ChangingNotesLifetime}, err
		})
}

// WaitForRecordExpiry outlasts the records and the changing notes that are cached now.
func WaitForRecordExpiry() { time.Sleep(ChangingNotesLifetime + ChangingNotesLifetime/10) }

// CheckSelection refuses an irreversible change to the newest of several classes with one name, unless request has its ID.
func (s *Store) CheckSelection(ctx context.Context, request *http.Request, record directory.ClassRecord) error {
	// FindReportedClass has validated the parameter.
	if id, _ := httpapi.ParseParameter(request, "id", 32, "the ID of a class"); id != 0 {
		return nil
	}
	return s.checkNoEarlierClass(ctx, record)
}
