package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
)

// reusedNameDirectory lists class 1 before the newest class, which has ID 2.
type reusedNameDirectory struct {
	fakeDirectory
	isEarlierDeleted bool
}

func (d *reusedNameDirectory) ListEndedClasses(context.Context, directory.EndedQuery) ([]directory.ClassRecord, error) {
	return []directory.ClassRecord{{Route: link.ClassRoute{ID: 1}, Ended: true, IsDeleted: d.isEarlierDeleted}}, nil
}

func TestDeletionOfAReusedNameNeedsAnID(t *testing.T) {
	for _, test := range []struct {
		query, expectedCode string
		isEarlierDeleted    bool
	}{{"", api.CodeRefused, false}, {"id=0", api.CodeRefused, false}, {"id=2", "", false}, {"", "", true}} {
		g := &Gateway{config: Config{Directory: &reusedNameDirectory{isEarlierDeleted: test.isEarlierDeleted}}}
		request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/?"+test.query, nil)
		request.SetPathValue("name", "physics")
		if _, err := g.deleteAttendance(t.Context(), request); getErrorCode(err) != test.expectedCode {
			t.Errorf("%+v: error = %v", test, err)
		}
	}
}

// unreportedStartDirectory has an ended class whose start only its shard knows.
type unreportedStartDirectory struct {
	fakeDirectory
	readErr, commandErr error
	milestones          directory.Milestones
	isDeleted           bool
}

func (d *unreportedStartDirectory) ReadLifecycle(context.Context, link.ClassRoute) (floor.LifecycleReport, error) {
	lifecycle := class.Lifecycle{HasStarted: !d.isDeleted && d.readErr == nil}
	return floor.LifecycleReport{Lifecycle: lifecycle, HasEnded: true, IsArchived: d.isDeleted}, d.readErr
}

func (*unreportedStartDirectory) ReadFile(context.Context, link.ClassRoute, floor.FileID) ([]byte, error) {
	return nil, floorclient.ErrNoFile
}

func (d *unreportedStartDirectory) RunCommand(_ context.Context, command directory.Command) (directory.Result, error) {
	if d.commandErr == nil {
		d.milestones |= command.Milestones
	}
	return directory.Result{}, d.commandErr
}

func (d *unreportedStartDirectory) DeleteClass(context.Context, directory.ClassRecord) error {
	d.isDeleted = true
	return nil
}

func TestClassIsDeletedOnlyAfterItsStartIsInTheEventLog(t *testing.T) {
	for _, stores := range []*unreportedStartDirectory{{}, {readErr: context.DeadlineExceeded}, {commandErr: context.DeadlineExceeded}} {
		g := &Gateway{config: Config{Directory: stores}}
		request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/", nil)
		request.SetPathValue("name", "physics")
		_, err := g.deleteAttendance(t.Context(), request)
		expected := stores.readErr == nil && stores.commandErr == nil
		if (err == nil) != expected || stores.isDeleted != expected || (stores.milestones == directory.MilestoneStarted) != expected {
			t.Errorf("error = %v, isDeleted = %t and milestones = %b, expected a deletion with MilestoneStarted: %t", err, stores.isDeleted,
				stores.milestones, expected)
		}
		// The record stays unmarked here, as it does after an interrupted deletion.
		if _, err := g.deleteAttendance(t.Context(), request); (err == nil) != expected {
			t.Errorf("the repetition has the error %v, expected success: %t", err, expected)
		}
	}
}
