package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"strconv"
	"strings"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/gateway/redaction"
)

// parseParameter returns an unsigned parameter of the query, or 0 if it is absent.
func parseParameter(request *http.Request, name string, bitCount int, expected string) (uint64, error) {
	query := request.URL.Query()
	if !query.Has(name) {
		return 0, nil
	}
	text := strings.Join(query[name], ",")
	value, err := strconv.ParseUint(text, 10, bitCount)
	if err != nil {
		return 0, newError(http.StatusBadRequest, api.CodeInvalidRequest, "parameter %q is %q, expected %s", name, text, expected)
	}
	return value, nil
}

// listEndedClasses gives a person the classes that the token authorizes by their name or course.
func (g *Gateway) listEndedClasses(ctx context.Context, request *http.Request) (any, error) {
	claims, name := getClaims(ctx), request.URL.Query().Get("name")
	filter, err := parseFilter(request)
	switch {
	case err != nil:
		return nil, err
	case claims.Role.ManagesClasses():
	case claims.Course != "" && cmp.Or(filter.Course, claims.Course) == claims.Course:
		filter.Course = claims.Course
	case claims.Class != name || name == "":
		return nil, newError(http.StatusForbidden, api.CodeForbidden,
			`token has role %s in class %q, expected %s or a person of the class in parameter "name", %q`,
			claims.Role, claims.Class, auth.RoleAdmin, name)
	}
	before, err := parseParameter(request, "before", 32, "the ID of a class")
	if err != nil {
		return nil, err
	}
	query := directory.EndedQuery{Name: name, Before: class.ID(before), Filter: filter}
	listRecords := func(ctx context.Context) (result readResult[[]directory.ClassRecord], err error) {
		result.value, err = g.config.Directory.ListEndedClasses(ctx, query)
		if err != nil {
			err = describeListError(err, query)
		}
		return result, err
	}
	var listed readResult[[]directory.ClassRecord]
	if claims.Role == auth.RoleStudent {
		// Students share a read while it is in progress.
		listed.value, err = loadCached(ctx, g.notes, fmt.Sprintf("ended/%#v", query), directoryTimeout, listRecords)
	} else {
		listed, err = listRecords(ctx)
	}
	if err != nil {
		return nil, err
	}
	records := listed.value
	var newest directory.ClassRecord
	if claims.Class != "" && len(records) > 0 {
		if newest, err = g.loadRecord(ctx, name, 0); err != nil {
			return nil, err
		}
	}
	page := api.EndedClassPage{Classes: []api.EndedClass{}}
	for _, record := range records {
		if isHiddenPlaceholder(&record, claims.Role, filter) || claims.Class != "" && record.Schedule.Course != newest.Schedule.Course {
			continue
		}
		page.Classes = append(page.Classes, api.EndedClass{
			Class: ConvertRecord(record), EndedAt: convertUnixSeconds(record.EndUnixSeconds), IsDeleted: record.IsDeleted,
			Recording: getRecordingState(&record),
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

func describeListError(err error, query directory.EndedQuery) error {
	if errors.Is(err, floorclient.ErrClassNotFound) {
		return newError(http.StatusNotFound, api.CodeNotFound, `parameter "before" is %d, but no class has that ID`, query.Before)
	}
	return newUnavailableError(err)
}

// checkNoEarlierClass returns a 409 error if an undeleted class precedes newest and has its name.
func (g *Gateway) checkNoEarlierClass(ctx context.Context, newest directory.ClassRecord) error {
	for record, err := range g.iterateEndedClasses(ctx, directory.EndedQuery{Name: newest.Name, Before: newest.Route.ID}) {
		if err != nil {
			return newUnavailableError(err)
		}
		if !record.IsDeleted {
			return newError(http.StatusConflict, api.CodeRefused,
				"several classes have the name %q, including those with the IDs %d and %d; select one by its ID",
				newest.Name, newest.Route.ID, record.Route.ID)
		}
	}
	return nil
}

// iterateEndedClasses yields the classes of all pages of query, the newest first. It ends after an error.
func (g *Gateway) iterateEndedClasses(ctx context.Context, query directory.EndedQuery) iter.Seq2[directory.ClassRecord, error] {
	return func(yield func(directory.ClassRecord, error) bool) {
		for {
			records, err := g.config.Directory.ListEndedClasses(ctx, query)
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

// readFile reads a file of a running or ended class. description names the file in an error.
func (g *Gateway) readFile(ctx context.Context, record directory.ClassRecord, file floor.FileID, description string) ([]byte, error) {
	if err := g.waitForInheritance(ctx, record); err != nil {
		return nil, err
	}
	var data []byte
	err := floorclient.ErrNoFile
	// After a restore, the shard repeats a deletion a moment later than the directory.
	if !record.IsDeleted || file >= floor.FirstAuditFile {
		data, err = g.config.Directory.ReadFile(ctx, record.Route, file)
	}
	if errors.Is(err, floorclient.ErrNoFile) {
		return nil, newError(http.StatusNotFound, api.CodeNotFound,
			"%s of class %q with ID %d has been deleted, or has never existed", description, record.Name, record.Route.ID)
	} else if err != nil {
		return nil, newUnavailableError(err)
	}
	return data, nil
}

// readBoard returns the state after every committed event. It includes the pages that the teacher has not shown.
func (g *Gateway) readBoard(ctx context.Context, record directory.ClassRecord) (*class.State, error) {
	return g.readState(ctx, record, floor.BoardFile, "the board")
}

// readState reads a file that holds an encoded class.State.
func (g *Gateway) readState(
	ctx context.Context, record directory.ClassRecord, file floor.FileID, description string,
) (*class.State, error) {
	data, err := g.readFile(ctx, record, file, description)
	if err != nil {
		return nil, err
	}
	state, err := class.DecodeState(data)
	if err != nil {
		return nil, fmt.Errorf("decode %s of class %d: %w", description, record.Route.ID, err)
	}
	return &state, nil
}

// readSlide returns a JPEG, PNG or WebP image.
func (g *Gateway) readSlide(ctx context.Context, record directory.ClassRecord, id class.SlideID) ([]byte, error) {
	return g.readFile(ctx, record, floor.FileID(id), fmt.Sprint("slide ", id))
}

func (g *Gateway) readAttendancePage(
	ctx context.Context,
	record directory.ClassRecord,
	pageIndex uint32,
) (page report.Page, err error) {
	data, isErased, err := g.readStudentFile(ctx, record, floor.FirstAttendanceFile+floor.FileID(pageIndex), "the attendance")
	if err == nil {
		page, err = report.DecodePage(data, record.Route.StartUnixSeconds)
		redaction.RemoveRows(&page, isErased)
	}
	return page, err
}
