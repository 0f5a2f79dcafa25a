// Package milestones fills and serves the directory's event log. Every gateway reports what it observes, and the directory drops
// repetitions.
package milestones

import (
	"context"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/fleet"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/recordings"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/gateway/webhook"
)

const (
	// settlementInterval is the period of the search for classes that have just ended. A class whose end has its event is checked
	// only every lateCheckPeriod searches, because its attendance takes minutes to become final.
	settlementInterval = 2 * time.Second
	lateCheckPeriod    = 5
	maxSettlementCount = 8
	// EmptyRecordingTimeout ends the wait for content that only a recorder that is down could have.
	EmptyRecordingTimeout = 24 * time.Hour
)

var eventTypes = map[directory.Milestones]string{
	directory.MilestoneStarted: api.EventClassStarted, directory.MilestoneEnded: api.EventClassEnded,
	directory.MilestoneAttendanceFinal: api.EventAttendanceFinalized, directory.MilestoneRecordingReady: api.EventRecordingReady,
}

// Service is safe for concurrent use. It implements webhook.Log.
type Service struct {
	store      *store.Store
	fleet      *fleet.Fleet
	recordings *recordings.Service
}

// New returns a service. It reports no end of a class until Run is called.
func New(classes *store.Store, nodes *fleet.Fleet, replays *recordings.Service) *Service {
	return &Service{store: classes, fleet: nodes, recordings: replays}
}

// Run reports the remaining milestones of ended classes, until ctx is canceled.
func (s *Service) Run(ctx context.Context) {
	for round, ticks := 0, time.Tick(settlementInterval); ; round++ {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		// After an error there are no records.
		unsettled, _ := s.store.Directory.RunCommand(ctx, directory.Command{Operation: directory.OperationListUnsettled})
		var checks errgroup.Group
		checks.SetLimit(maxSettlementCount)
		for _, record := range unsettled.Records {
			if record.Milestones&directory.MilestoneEnded == 0 || round%lateCheckPeriod == 0 {
				checks.Go(func() error {
					if reached := s.ObserveMilestones(ctx, record); reached != record.Milestones {
						_ = s.store.AddMilestones(ctx, record.Route.ID, reached)
					}
					return nil
				})
			}
		}
		_ = checks.Wait()
	}
}

// ObserveMilestones returns the milestones of an ended class that are stored or can be confirmed now.
func (s *Service) ObserveMilestones(ctx context.Context, record directory.ClassRecord) directory.Milestones {
	ctx, cancel := context.WithTimeout(ctx, store.NotesTimeout)
	defer cancel()
	reached := record.Milestones
	if record.IsDeleted || !record.MayHaveRun() {
		return reached | directory.MilestoneEnded | directory.MilestoneSettled
	}
	report, err := s.readEndedLifecycle(ctx, record)
	if err != nil {
		return reached
	}
	if report.IsDeleted {
		// A deletion marks the record last.
		return reached | directory.MilestoneEnded | directory.MilestoneSettled
	}
	if !report.Lifecycle.HasStarted && reached&directory.MilestoneStarted == 0 {
		return s.releaseEvents(ctx, &record, &report, reached|directory.MilestoneEnded|s.observeLostLesson(ctx, &record))
	}
	reached = s.releaseEvents(ctx, &record, &report,
		reached|directory.MilestoneStarted|directory.MilestoneEnded|s.observeRecording(ctx, &record))
	if !report.IsArchived {
		return reached &^ directory.MilestoneSettled
	}
	return reached | directory.MilestoneAttendanceFinal
}

// readEndedLifecycle reads the board of an archived class without a milestone, because only that file still has the lifecycle.
func (s *Service) readEndedLifecycle(ctx context.Context, record directory.ClassRecord) (floor.LifecycleReport, error) {
	report, err := s.store.Directory.ReadLifecycle(ctx, record.Route)
	if err != nil || record.Milestones != 0 || !report.IsArchived || report.IsDeleted {
		return report, err
	}
	state, err := s.store.ReadBoard(ctx, record)
	if err == nil {
		report.Lifecycle = state.Lifecycle
	}
	return report, err
}

// CommitStartMilestone precedes the deletion of a class, after which its shard no longer knows whether it has started.
func (s *Service) CommitStartMilestone(ctx context.Context, record directory.ClassRecord) error {
	if !record.Ended || record.Milestones != 0 || record.IsDeleted || !record.MayHaveRun() {
		return nil
	}
	// A lost class, or one that ended before disk format 8, is not listed and gets no event.
	unsettled, err := s.store.Directory.RunCommand(ctx, directory.Command{Operation: directory.OperationListUnsettled})
	if !slices.ContainsFunc(unsettled.Records, func(other directory.ClassRecord) bool { return other.Route.ID == record.Route.ID }) {
		return err
	}
	report, err := s.readEndedLifecycle(ctx, record)
	if err == nil && report.Lifecycle.HasStarted {
		err = s.store.AddMilestones(ctx, record.Route.ID, directory.MilestoneStarted)
	}
	return err
}

// releaseEvents returns reached, but without directory.MilestoneSettled while the shard keeps the events of the class. A recording can
// be ready before its last objects are copied, so the release waits for the check that follows directory.MilestoneRecordingReady.
func (s *Service) releaseEvents(
	ctx context.Context, record *directory.ClassRecord, report *floor.LifecycleReport, reached directory.Milestones,
) directory.Milestones {
	if report.KeepsEvents && (reached&directory.MilestoneSettled == 0 ||
		(reached&^record.Milestones)&directory.MilestoneRecordingReady != 0 || s.store.Directory.ReleaseEvents(ctx, record.Route) != nil) {
		return reached &^ directory.MilestoneSettled
	}
	return reached
}

// observeLostLesson returns the further milestones of an ended class whose shard knows of no start. A rollback may have dropped a lesson
// that the recorders still have.
func (s *Service) observeLostLesson(ctx context.Context, record *directory.ClassRecord) directory.Milestones {
	if !record.Schedule.IsRecorded || record.Route.LogEpoch == 0 && record.Generation == 0 && record.Succession.SuccessorID == 0 {
		return directory.MilestoneSettled
	}
	switch timeline, err := s.recordings.GetLibrary().ReadTimeline(ctx, record); {
	case err == nil && timeline.DurationSeconds > 0 && record.Milestones == 0:
		return directory.MilestoneStarted
	case err == nil && timeline.DurationSeconds == 0 && timeline.IsFinal:
		return directory.MilestoneSettled
	default:
		return s.observeRecording(ctx, record)
	}
}

// observeRecording returns directory.MilestoneSettled once the recording of an ended class needs no later event.
func (s *Service) observeRecording(ctx context.Context, record *directory.ClassRecord) directory.Milestones {
	state := store.GetRecordingState(record)
	if state == "" || state == api.RecordingDeleted || record.Milestones&directory.MilestoneRecordingReady != 0 {
		return directory.MilestoneSettled
	}
	switch timeline, err := s.recordings.GetLibrary().ReadTimeline(ctx, record); {
	case err == nil && timeline.DurationSeconds > 0 && timeline.IsFinal:
		return directory.MilestoneRecordingReady | directory.MilestoneSettled
	case err == nil && timeline.DurationSeconds == 0 &&
		s.store.Clock.GetTime().Sub(store.ConvertUnixSeconds(record.EndUnixSeconds)) > EmptyRecordingTimeout &&
		s.recordings.GetLibrary().IsCaptureFinished(ctx, record):
		return directory.MilestoneSettled
	default:
		return 0
	}
}

func convertEvents(result *directory.Result) []api.Event {
	events := make([]api.Event, len(result.Events))
	for index, event := range result.Events {
		described := store.ConvertRecord(result.Records[index])
		events[index] = api.Event{
			ID: uint64(event.ID), Type: eventTypes[event.Milestone], Timestamp: store.ConvertUnixSeconds(event.UnixSeconds),
			Data: api.EventClass{Name: described.Name, ID: described.ID, Succession: described.Succession, Schedule: described.Schedule},
		}
	}
	return events
}

// ListEvents returns the page of the event log that follows the parameter "after".
func (s *Service) ListEvents(ctx context.Context, request *http.Request) (any, error) {
	after, err := httpapi.ParseParameter(request, "after", 64, "the ID of an event")
	if err != nil {
		return nil, err
	}
	result, err := s.store.Directory.RunCommand(ctx,
		directory.Command{Operation: directory.OperationListEvents, AfterEvent: directory.EventID(after)})
	if err != nil {
		return nil, httpapi.NewUnavailableError(err)
	}
	page := api.EventPage{Events: convertEvents(&result), NextAfter: after}
	if count := len(page.Events); count > 0 {
		page.NextAfter = page.Events[count-1].ID
	}
	return page, nil
}

// ClaimDelivery implements webhook.Log.
func (s *Service) ClaimDelivery(ctx context.Context, outcome webhook.Outcome) (webhook.Claim, error) {
	result, err := s.store.Directory.RunCommand(ctx, directory.Command{
		Operation: directory.OperationClaimDelivery, Gateway: s.fleet.Self.ID,
		AfterEvent: directory.EventID(outcome.DeliveredID), FailedEvent: directory.EventID(outcome.FailedID),
	})
	claim, events := webhook.Claim{HasLease: !result.IsConflict}, convertEvents(&result)
	if len(events) > 0 {
		claim.Next = events[0]
	}
	return claim, err
}
