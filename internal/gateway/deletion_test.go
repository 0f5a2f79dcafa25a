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
	"zuhra.academy/classroom/internal/gateway/gatewaytest"
	"zuhra.academy/classroom/internal/link"
)

// reusedNameDirectory lists class 1 before the newest class, which has ID 2.
type reusedNameDirectory struct {
	gatewaytest.Directory
	isEarlierDeleted bool
}

func (d *reusedNameDirectory) ListEndedClasses(context.Context, directory.EndedQuery) ([]directory.ClassRecord, error) {
	return []directory.ClassRecord{{Route: link.ClassRoute{ID: 1}, Ended: true, IsDeleted: d.isEarlierDeleted}}, nil
}

func (*reusedNameDirectory) RunCommand(context.Context, directory.Command) (directory.Result, error) {
	return directory.Result{}, nil
}

func TestDeletionOfAReusedNameNeedsAnID(t *testing.T) {
	for _, test := range []struct {
		query, expectedCode string
		isEarlierDeleted    bool
	}{{"", api.CodeRefused, false}, {"id=0", api.CodeRefused, false}, {"id=2", "", false}, {"", "", true}} {
		g := newGatewayWithDirectory(&reusedNameDirectory{isEarlierDeleted: test.isEarlierDeleted})
		request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/?"+test.query, nil)
		request.SetPathValue("name", "physics")
		if _, err := g.Removals.DeleteAttendance(t.Context(), request); getErrorCode(err) != test.expectedCode {
			t.Errorf("%+v: error = %v", test, err)
		}
	}
}

// unreportedStartDirectory has an ended class whose start only its shard knows. A deletion leaves the record unmarked, as an interrupted
// one does.
type unreportedStartDirectory struct {
	gatewaytest.Directory
	readErr, commandErr error
	milestones          directory.Milestones
	// precedesEventLog is set for a class that ended before disk format 8.
	isDeleted, precedesEventLog bool
}

func (d *unreportedStartDirectory) ReadLifecycle(context.Context, link.ClassRoute) (floor.LifecycleReport, error) {
	lifecycle := class.Lifecycle{HasStarted: !d.isDeleted && d.readErr == nil}
	return floor.LifecycleReport{Lifecycle: lifecycle, HasEnded: true, IsArchived: d.isDeleted, IsDeleted: d.isDeleted}, d.readErr
}

func (*unreportedStartDirectory) ReadFile(context.Context, link.ClassRoute, floor.FileID) ([]byte, error) {
	return nil, floorclient.ErrNoFile
}

func (d *unreportedStartDirectory) RunCommand(_ context.Context, command directory.Command) (result directory.Result, err error) {
	switch {
	case command.Operation == directory.OperationListUnsettled && !d.precedesEventLog:
		result.Records = []directory.ClassRecord{{Route: link.ClassRoute{ID: 2}, Ended: true}}
	case d.commandErr != nil:
		err = d.commandErr
	default:
		d.milestones |= command.Milestones
	}
	return result, err
}

func (d *unreportedStartDirectory) DeleteClass(context.Context, directory.ClassRecord) error {
	d.isDeleted = true
	return nil
}

func TestClassIsDeletedOnlyAfterItsStartIsInTheEventLog(t *testing.T) {
	for name, test := range map[string]struct {
		stores             *unreportedStartDirectory
		expectsDeletion    bool
		expectedMilestones directory.Milestones
	}{
		"plain":                {&unreportedStartDirectory{}, true, directory.MilestoneStarted},
		"before the event log": {&unreportedStartDirectory{precedesEventLog: true}, true, 0},
		"shard is down":        {&unreportedStartDirectory{readErr: context.DeadlineExceeded}, false, 0},
		"commit fails":         {&unreportedStartDirectory{commandErr: context.DeadlineExceeded}, false, 0},
	} {
		g, stores := newGatewayWithDirectory(test.stores), test.stores
		request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/", nil)
		request.SetPathValue("name", "physics")
		for attempt := range 2 {
			_, err := g.Removals.DeleteAttendance(t.Context(), request)
			if (err == nil) != test.expectsDeletion || stores.isDeleted != test.expectsDeletion ||
				stores.milestones != test.expectedMilestones {
				t.Errorf("%s, attempt %d: error = %v, isDeleted = %t and milestones = %b, expected %t and %b", name, attempt, err,
					stores.isDeleted, stores.milestones, test.expectsDeletion, test.expectedMilestones)
			}
		}
	}
}

func TestAttendanceThatOnlyTheShardHasDeletedIsNotFinalized(t *testing.T) {
	g := newGatewayWithDirectory(&unreportedStartDirectory{isDeleted: true})
	reached := g.Milestones.ObserveMilestones(t.Context(), directory.ClassRecord{Ended: true, Milestones: directory.MilestoneStarted})
	if expected := directory.MilestoneStarted | directory.MilestoneEnded | directory.MilestoneSettled; reached != expected {
		t.Errorf("milestones = %b, expected %b", reached, expected)
	}
}
