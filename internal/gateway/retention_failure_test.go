package gateway

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/link"
)

// partlyFailingDirectory has two expired classes, and cannot delete the newer.
type partlyFailingDirectory struct {
	store.Directory
	deletedNames []string
}

func (*partlyFailingDirectory) ListEndedClasses(context.Context, directory.EndedQuery) ([]directory.ClassRecord, error) {
	return []directory.ClassRecord{{Name: "newer"}, {Name: "older"}}, nil
}

func (d *partlyFailingDirectory) DeleteClass(_ context.Context, record directory.ClassRecord) error {
	if record.Name == "newer" {
		return store.ErrRefused
	}
	d.deletedNames = append(d.deletedNames, record.Name)
	return nil
}

func TestFailedDeletionKeepsNoOlderClass(t *testing.T) {
	directory, gatewayConfig := &partlyFailingDirectory{}, newFixture(t).config
	gatewayConfig.Cluster, gatewayConfig.Directory = gatewayConfig.Cluster.Clone(), directory
	gatewayConfig.Cluster.RetentionDays = 1
	gatewayConfig.QueryNode = func(context.Context, link.NodeID, status.Query) (*status.Report, error) {
		return &status.Report{ExpiryUnixSeconds: 1}, nil
	}
	err := New(gatewayConfig).Removals.DeleteExpiredClasses(t.Context(), time.Now())
	if !errors.Is(err, store.ErrRefused) || !slices.Equal(directory.deletedNames, []string{"older"}) {
		t.Errorf("deleted %v with error %v, expected the older class and ErrRefused", directory.deletedNames, err)
	}
}
