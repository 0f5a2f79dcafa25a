package gateway

import (
	"errors"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/gateway/store"
)

func TestFutureClassesAlternateShardsAndNeedAQuorumForAnEarlyJoin(t *testing.T) {
	f, schedule := newFixture(t), api.Schedule{ScheduledStart: time.Now().Add(2 * store.PlacementLeadTime)}
	first := requireValue(f.api.CreateClass(t.Context(), api.CreateClassRequest{Name: "first", Schedule: schedule}))
	second := requireValue(f.api.CreateClass(t.Context(), api.CreateClassRequest{Name: "second", Schedule: schedule}))
	if first.IsPlaced() || first.Shard == second.Shard || len(requireValue(f.api.ListClasses(t.Context()))) != 3 {
		t.Fatalf("the classes are %+v and %+v, expected listed classes without cores in different shards", first, second)
	}
	f.directory.Lock()
	f.directory.Err = errors.New("no quorum")
	f.directory.Unlock()
	if _, err := f.joinAs(t.Context(), "first", auth.RoleTeacher, ""); getErrorCode(err) != api.CodeUnavailable {
		t.Errorf("error = %v, expected code unavailable", err)
	}
}
