package reports

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/store"
)

// GetAuditPage returns one page of the record of who has changed a class.
func (s *Service) GetAuditPage(ctx context.Context, request *http.Request) (any, error) {
	pageIndex, err := httpapi.ParseParameter(request, "page", 16, "the index of a page")
	if err != nil {
		return nil, err
	}
	record, err := s.store.FindReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	data, err := s.store.Directory.ReadFile(ctx, record.Route, floor.FirstAuditFile+floor.FileID(pageIndex*floor.AuditPageLength))
	if err != nil && !errors.Is(err, floorclient.ErrNoFile) {
		return nil, httpapi.NewUnavailableError(err)
	}
	records, err := floor.DecodeAuditRecords(data)
	page := api.AuditPage{Records: []api.AuditRecord{}}
	if len(records) == floor.AuditPageLength {
		page.NextPage = int(pageIndex) + 1
	}
	if pageIndex == 0 {
		creation := floor.AuditRecord{Action: floor.AuditCreate, Actor: record.Creator,
			UnixSeconds: cmp.Or(record.CreatedUnixSeconds, record.Route.StartUnixSeconds)}
		records = slices.Insert(records, 0, creation)
	}
	for _, r := range records {
		page.Records = append(page.Records, api.AuditRecord{
			Time: store.ConvertUnixSeconds(r.UnixSeconds), Action: string(r.Action), User: r.Actor.User, Role: r.Actor.Role,
			Student: r.Student,
			QuizID:  r.QuizID,
		})
	}
	return page, err
}
