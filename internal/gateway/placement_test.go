package gateway

import (
	"context"
	"errors"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
)

func (d *fakeDirectory) PlaceClass(_ context.Context, name string, route link.ClassRoute) (directory.ClassRecord, error) {
	d.Lock()
	defer d.Unlock()
	placed := d.classes[name]
	if !placed.IsPlaced() && d.err == nil {
		placed.Cores = route.Cores
		d.classes[name] = placed
	}
	schedule := directory.Schedule{StartUnixSeconds: placed.ScheduledStart.Unix()}
	return directory.ClassRecord{Name: name, Route: placed.GetRoute(), Schedule: schedule}, d.err
}

func TestFutureClassesAlternateShardsAndNeedAQuorumForAnEarlyJoin(t *testing.T) {
	f, schedule := newFixture(t), api.Schedule{ScheduledStart: time.Now().Add(2 * placementLeadTime)}
	first := requireValue(f.api.CreateClass(t.Context(), api.CreateClassRequest{Name: "first", Schedule: schedule}))
	second := requireValue(f.api.CreateClass(t.Context(), api.CreateClassRequest{Name: "second", Schedule: schedule}))
	if first.IsPlaced() || first.Shard == second.Shard || len(requireValue(f.api.ListClasses(t.Context()))) != 3 {
		t.Fatalf("the classes are %+v and %+v, expected listed classes without cores in different shards", first, second)
	}
	f.directory.Lock()
	f.directory.err = errors.New("no quorum")
	f.directory.Unlock()
	if _, err := f.joinAs(t.Context(), "first", auth.RoleTeacher, ""); getErrorCode(err) != api.CodeUnavailable {
		t.Errorf("error = %v, expected code unavailable", err)
	}
}
