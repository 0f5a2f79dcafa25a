package timetable

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/readcache"
	"zuhra.academy/classroom/internal/gateway/store"
)

// ListEndedClasses gives a person the classes that the token authorizes by their name or course.
func (s *Service) ListEndedClasses(ctx context.Context, request *http.Request) (any, error) {
	claims, name := httpapi.GetClaims(ctx), request.URL.Query().Get("name")
	filter, err := parseFilter(request)
	switch {
	case err != nil:
		return nil, err
	case claims.Role.ManagesClasses():
	case claims.Course != "" && cmp.Or(filter.Course, claims.Course) == claims.Course:
		filter.Course = claims.Course
	case claims.Class != name || name == "":
		return nil, httpapi.NewError(http.StatusForbidden, api.CodeForbidden,
			`token has role %s in class %q, expected %s or a person of the class in parameter "name", %q`,
			claims.Role, claims.Class, auth.RoleAdmin, name)
	}
	before, err := httpapi.ParseParameter(request, "before", 32, "the ID of a class")
	if err != nil {
		return nil, err
	}
	query := directory.EndedQuery{Name: name, Before: class.ID(before), Filter: filter}
	listRecords := func(ctx context.Context) (result readcache.Result[[]directory.ClassRecord], err error) {
		result.Value, err = s.store.Directory.ListEndedClasses(ctx, query)
		if err != nil {
			err = store.DescribeListError(err, query)
		}
		return result, err
	}
	var listed readcache.Result[[]directory.ClassRecord]
	if claims.Role == auth.RoleStudent {
		// Students share a read while it is in progress.
		listed.Value, err = readcache.Load(ctx, s.store.Reads, fmt.Sprintf("ended/%#v", query), httpapi.DirectoryTimeout, listRecords)
	} else {
		listed, err = listRecords(ctx)
	}
	if err != nil {
		return nil, err
	}
	records := listed.Value
	var newest directory.ClassRecord
	if claims.Class != "" && len(records) > 0 {
		if newest, err = s.store.LoadRecord(ctx, name, 0); err != nil {
			return nil, err
		}
	}
	page := api.EndedClassPage{Classes: []api.EndedClass{}}
	for _, record := range records {
		if isHiddenPlaceholder(&record, claims.Role, filter) || claims.Class != "" && record.Schedule.Course != newest.Schedule.Course {
			continue
		}
		page.Classes = append(page.Classes, api.EndedClass{
			Class: store.ConvertRecord(record), EndedAt: store.ConvertUnixSeconds(record.EndUnixSeconds), IsDeleted: record.IsDeleted,
			Recording: store.GetRecordingState(&record),
		})
	}
	if len(records) == directory.EndedPageLength {
		page.NextBefore = records[len(records)-1].Route.ID
	}
	return page, nil
}

// isHiddenPlaceholder keeps a search for a lesson from finding it as ended while its successor is still to be taught.
func isHiddenPlaceholder(record *directory.ClassRecord, role auth.Role, filter directory.Filter) bool {
	return record.IsPlaceholder() && (!role.ManagesClasses() || filter != directory.Filter{})
}
