package reports

import (
	"context"
	"net/http"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/gateway/httpapi"
)

// ResolveViewerCode finds the students who were shown a code. It searches the attendance, which includes the replays, so the cluster
// stores no code, and the erasure and the deletion of the attendance cover it.
func (s *Service) ResolveViewerCode(ctx context.Context, request *http.Request) (any, error) {
	code, err := api.ParseViewerCode(request.PathValue("code"))
	if err != nil {
		return nil, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, "%s", err)
	}
	record, err := s.store.FindReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	key := api.ViewerCodeKey(record.Schedule.ViewerCodeKey)
	if key == "" {
		return nil, httpapi.NewError(http.StatusNotFound, api.CodeNotFound,
			"class %q with ID %d has never had has_viewer_code", record.Name, record.Route.ID)
	}
	attendance, err := s.readClassAttendance(ctx, record)
	if err != nil {
		return nil, err
	}
	var owners api.ViewerCodeOwners
	for _, student := range attendance.Students {
		if key.ComputeCode(auth.RoleStudent, student.User) == code {
			owners.Students = append(owners.Students, api.ViewerCodeOwner{User: student.User, Name: student.Name})
		}
	}
	switch {
	case len(owners.Students) > 0:
		return owners, nil
	case attendance.IsReplayIncomplete:
		return nil, httpapi.NewError(http.StatusServiceUnavailable, api.CodeUnavailable,
			"no live student has the code %s, and a recorder has not listed the replays; repeat the request", code)
	default:
		return nil, httpapi.NewError(http.StatusNotFound, api.CodeNotFound,
			"nobody in the attendance of class %q with ID %d has the code %s; check it, or try the ID of an earlier class of that name",
			record.Name, record.Route.ID, code)
	}
}
