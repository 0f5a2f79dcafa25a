package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"zuhra.academy/classroom/internal/api"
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
