package gateway

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/gatewaytest"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/removal"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/link"
)

// expiringDirectory has one class, which ended at AttendedStartUnixSeconds.
type expiringDirectory struct {
	store.Directory
	deleters []floor.Actor
}

func (*expiringDirectory) ListEndedClasses(_ context.Context, query directory.EndedQuery) (records []directory.ClassRecord, err error) {
	if query.ExpiryUnixSeconds == 0 || query.ExpiryUnixSeconds > gatewaytest.AttendedStartUnixSeconds {
		records = append(records, directory.ClassRecord{Name: "physics"})
	}
	return records, nil
}

func (d *expiringDirectory) DeleteClass(ctx context.Context, _ directory.ClassRecord) error {
	d.deleters = append(d.deleters, httpapi.GetActor(ctx))
	return nil
}

// runRetention runs one check at a gateway whose clock is ageDays after the class's end. floorAgeDays is the same for each
// floor node, and negative for one that does not answer.
func runRetention(t *testing.T, retentionDays, ageDays int, floorAgeDays ...int) []floor.Actor {
	endedAt := time.Unix(gatewaytest.AttendedStartUnixSeconds, 0)
	directory, gatewayConfig := &expiringDirectory{}, newFixture(t).config
	cluster := gatewayConfig.Cluster.Clone()
	cluster.RetentionDays = retentionDays
	cluster.Floor = config.Floor{}
	cluster.Nodes = slices.DeleteFunc(cluster.Nodes, func(node config.Node) bool { return node.Role == config.RoleFloor })
	const firstFloorID = 100
	for index := range floorAgeDays {
		cluster.Nodes = append(cluster.Nodes, config.Node{ID: link.NodeID(firstFloorID + index), Role: config.RoleFloor})
	}
	gatewayConfig.Cluster, gatewayConfig.Directory = cluster, directory
	gatewayConfig.QueryNode = func(_ context.Context, id link.NodeID, _ status.Query) (*status.Report, error) {
		if days := floorAgeDays[id-firstFloorID]; days >= 0 {
			return &status.Report{ExpiryUnixSeconds: cluster.GetExpiryUnixSeconds(endedAt.AddDate(0, 0, days))}, nil
		}
		return nil, context.DeadlineExceeded
	}
	if err := New(gatewayConfig).Removals.DeleteExpiredClasses(t.Context(), endedAt.AddDate(0, 0, ageDays)); err != nil {
		t.Fatal(err)
	}
	return directory.deleters
}

func TestOnlyRetentionDaysDeletesClasses(t *testing.T) {
	for _, test := range []struct {
		retentionDays, ageDays int
		expected               []floor.Actor
	}{{0, 10_000, nil}, {30, 29, nil}, {1_000_000, 29, nil}, {math.MaxInt, 29, nil}, {30, 31, []floor.Actor{removal.RetentionActor}}} {
		if deleters := runRetention(t, test.retentionDays, test.ageDays, test.ageDays); !slices.Equal(deleters, test.expected) {
			t.Errorf("%+v: deleted by %v", test, deleters)
		}
	}
}

func TestDeletionNeedsTheGatewayAndAMajorityOfTheFloorNodes(t *testing.T) {
	for _, test := range []struct {
		ageDays       int
		floorAgeDays  []int
		expectedCount int
	}{
		{400, []int{400, 1, 1}, 0}, {400, []int{-1, 400, -1}, 0}, {400, []int{400, 1}, 0},
		{1, []int{31, 31, 31}, 0}, {31, []int{31, -1, 31}, 1},
	} {
		if deleters := runRetention(t, 30, test.ageDays, test.floorAgeDays...); len(deleters) != test.expectedCount {
			t.Errorf("%+v: deleted by %v", test, deleters)
		}
	}
}
