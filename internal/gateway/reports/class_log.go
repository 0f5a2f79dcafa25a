package reports

import (
	"context"
	"errors"
	"net/http"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/gateway/httpapi"
)

const (
	// logPageBitCount is the size of the parameter "page", which selects one of the files before floor.EndEventFile.
	logPageBitCount = 12
)

// GetLogPage refuses an archived class even if floor control still has its events, because an erasure does not change those.
func (s *Service) GetLogPage(ctx context.Context, request *http.Request) (any, error) {
	pageIndex, err := httpapi.ParseParameter(request, "page", logPageBitCount, "the index of a page")
	if err != nil {
		return nil, err
	}
	record, err := s.store.FindReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	data, err := s.store.Directory.ReadFile(ctx, record.Route, floor.FirstEventFile+floor.FileID(pageIndex))
	if err != nil && !errors.Is(err, floorclient.ErrNoFile) {
		return nil, httpapi.NewUnavailableError(err)
	}
	if lifecycle, err := s.store.Directory.ReadLifecycle(ctx, record.Route); err != nil {
		return nil, httpapi.NewUnavailableError(err)
	} else if lifecycle.IsArchived {
		return nil, httpapi.NewError(http.StatusConflict, api.CodeRefused, "class %q is archived, and has no log any more", record.Name)
	}
	if isErased, err := s.store.Eraser.HasUnconfirmedErasure(ctx, &record); err != nil {
		return nil, httpapi.NewUnavailableError(err)
	} else if isErased {
		return nil, httpapi.NewError(http.StatusConflict, api.CodeRefused, "the restored log of class %q precedes an erasure", record.Name)
	}
	page := api.LogPage{Events: [][]byte{}}
	if len(data) == 0 {
		return page, nil
	}
	events, err := floor.DecodeEventFile(data)
	for index := range events {
		page.Events = append(page.Events, class.AppendEvent(nil, &events[index].Event))
	}
	if len(events) == floor.EventFileLength {
		page.NextPage = int(pageIndex) + 1
	}
	return page, err
}
