package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/link"
)

func TestAmbiguousFilterIsRefusedAndDoesNotSelectAllClasses(t *testing.T) {
	f := newFixture(t)
	for _, query := range []string{"course=", "external_id=", "course=a&course=b", "until=1970-01-01T00:00:00Z"} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, api.ClassesPath+"?"+query, nil)
		response := httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+f.api.AdminToken)
		if f.ServeHTTP(response, request); response.Code != http.StatusBadRequest {
			t.Errorf("query %q: status %d, expected 400", query, response.Code)
		}
	}
}

func TestNoClassIsPlacedOnAShardWithoutAQuorum(t *testing.T) {
	for availableShard := range uint8(2) {
		f := newFixture(t)
		g := New(f.config)
		g.Store.GetConfirmedEpoch = func(shard uint8) (link.LogEpoch, bool) { return 0, shard == availableShard }
		go g.Store.Classes.Run(t.Context())
		for index, days := range []int{0, 0, 0, 1, 1, 1, 2, 3, 4} {
			request := api.CreateClassRequest{Name: fmt.Sprint("class-", index), Region: []string{"north", "south"}[index%2]}
			request.ScheduledStart = time.Now().AddDate(0, 0, days)
			if created := requireValue(g.Timetable.CreateClass(t.Context(), request)); created.Shard != availableShard {
				t.Errorf("class %d has shard %d, expected %d", index, created.Shard, availableShard)
			}
		}
	}
}
