package recordings

import (
	"context"
	"log/slog"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/replay"
)

// This file makes a recording playable again after a rollback of the directory has dropped its class's record.

const (
	// LostRecordingInterval applies for good after a rollback, because the directory can adopt a class at any later time.
	LostRecordingInterval = 10 * time.Second
	// unrecordedCheckInterval applies to a class of which no recorder had a segment. An operator can still copy its objects to one.
	unrecordedCheckInterval = time.Hour
)

// AdoptLostRecordings runs until ctx is canceled.
func (s *Service) AdoptLostRecordings(ctx context.Context) {
	checkedAt := map[class.ID]time.Time{}
	for ticks := time.Tick(LostRecordingInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		epoch, _ := s.store.GetLogEpoch(uint8(floor.DirectoryGroup))
		if epoch == 0 || len(s.fleet.GetCluster().GetNodes(config.RoleRecorder)) == 0 {
			continue
		}
		// The next tick repeats what fails.
		for record, err := range s.store.IterateEndedClasses(ctx, directory.EndedQuery{MayHaveLostRecording: true}) {
			if err != nil || !record.MayHaveLostRecording() || time.Since(checkedAt[record.Route.ID]) < unrecordedCheckInterval {
				continue
			}
			if isStored, err := s.adoptRecording(ctx, &record); err == nil && !isStored {
				checkedAt[record.Route.ID] = time.Now()
			}
		}
	}
}

// adoptRecording marks the class of record as recorded if a recorder stores it.
func (s *Service) adoptRecording(ctx context.Context, record *directory.ClassRecord) (isStored bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, replay.ReadTimeout)
	defer cancel()
	if isStored, err = s.GetLibrary().HasSegments(ctx, record.Route.ID); !isStored {
		return false, err
	}
	_, err = s.store.Directory.RunCommand(ctx, directory.Command{Operation: directory.OperationAdoptRecording, Route: record.Route})
	if err == nil {
		s.store.InvalidateRecords()
		s.store.Logger.Info("a class that a rollback has dropped has a recording, which is now unpublished",
			slog.String("class", record.Name))
	}
	return true, err
}
