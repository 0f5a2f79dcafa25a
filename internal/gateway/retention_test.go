package gateway

import (
	"context"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor"
)

// expiringDirectory has one class, which ended at attendedStartUnixSeconds.
type expiringDirectory struct {
	Directory
	deleters []floor.Actor
}

func (*expiringDirectory) ListEndedClasses(_ context.Context, query floor.EndedQuery) (records []floor.ClassRecord, err error) {
	if query.ExpiryUnixSeconds == 0 || query.ExpiryUnixSeconds > attendedStartUnixSeconds {
		records = append(records, floor.ClassRecord{Name: "physics"})
	}
	return records, nil
}

func (d *expiringDirectory) DeleteClass(ctx context.Context, _ floor.ClassRecord) error {
	d.deleters = append(d.deleters, GetActor(ctx))
	return nil
}

func TestOnlyRetentionDaysDeletesClasses(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct {
		retentionDays, ageDays int
		expected               []floor.Actor
	}{{0, 10_000, nil}, {30, 29, nil}, {1_000_000, 29, nil}, {30, 31, []floor.Actor{retentionActor}}} {
		directory, gatewayConfig := &expiringDirectory{}, f.config
		gatewayConfig.Cluster, gatewayConfig.Directory = f.config.Cluster.Clone(), directory
		gatewayConfig.Cluster.RetentionDays = test.retentionDays
		err := New(gatewayConfig).deleteExpiredClasses(t.Context(), time.Unix(attendedStartUnixSeconds, 0).AddDate(0, 0, test.ageDays))
		if err != nil || !slices.Equal(directory.deleters, test.expected) {
			t.Errorf("%+v: deleted by %v, error = %v", test, directory.deleters, err)
		}
	}
}
