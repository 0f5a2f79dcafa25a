package quality

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

// This file reads and erases the records of one student.

// StudentQuery selects one student's records.
type StudentQuery struct {
	User class.UserID
	// ClassName selects the classes with that name, and Class, unless it is 0, only one of them.
	ClassName   string
	Class       class.ID
	From, Until time.Time
	// At, if set, is the time that the diagnosis describes.
	At time.Time
}

// ReadStudent returns the records that query selects, but none that this gateway's tombstones cover. A gateway that has been down can
// still have those.
func (s *Service) ReadStudent(ctx context.Context, query *StudentQuery) api.StudentQuality {
	r := request{Operation: operationReadStudent, Student: computeStudentKey(query.User)}
	r.Selection = newSelection(query.Class, query.From, query.Until)
	r.Selection.ClassName = query.ClassName
	replies := s.callGateways(ctx, s.listGateways(), &r)
	records := []api.QualityRecord{}
	for _, part := range listSubmissions(replies) {
		if findRemovals(s.config.Tombstones.ReadTombstones, &part.Class).coversStudent(r.Student) {
			continue
		}
		for _, found := range part.Records {
			records = append(records, api.QualityRecord{
				Time: found.Minute.getTime(), Class: part.Class.Identity.Route.ID, Session: found.Session,
				Carrier: found.Labels[DimensionCarrier], City: found.Labels[DimensionCity], Browser: found.Labels[DimensionBrowser],
				Relay: found.Labels[DimensionRelay], IsPoor: isPoor(&found.QualityMeasurement),
				QualityMeasurement: found.QualityMeasurement,
			})
		}
	}
	// Two gateways have the same minute if the first failed before the client's next report. The longer measurement counts.
	slices.SortFunc(records, func(a, b api.QualityRecord) int {
		return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Session, b.Session), cmp.Compare(b.DurationMs, a.DurationMs))
	})
	records = slices.CompactFunc(records, func(a, b api.QualityRecord) bool { return a.Time.Equal(b.Time) && a.Session == b.Session })
	return api.StudentQuality{
		Diagnosis: diagnoseRecords(records, query.At), Records: records, Gaps: describeGaps(replies, query.From, "records"),
	}
}

func listSubmissions(replies []*reply) (submissions []submission) {
	for _, r := range replies {
		submissions = append(submissions, r.Submissions...)
	}
	return submissions
}

// diagnoseRecords describes the minute of the time at, or all records if at is zero.
func diagnoseRecords(records []api.QualityRecord, at time.Time) string {
	var total sums
	var worst *api.QualityRecord
	var connectingMs int64
	getHarm := func(r *api.QualityRecord) int64 { return r.ConnectingMs + r.SilenceMs + r.FreezeMs + r.LossPermille }
	for index := range records {
		if r := &records[index]; at.IsZero() || getMinute(r.Time) == getMinute(at) {
			total.addRecord(&r.QualityMeasurement, 1)
			if connectingMs += r.ConnectingMs; worst == nil || getHarm(r) > getHarm(worst) {
				worst = r
			}
		}
	}
	totals, period := total.getTotals(), "in that minute"
	if at.IsZero() {
		period = fmt.Sprintf("in %s of the class", formatDuration(totals.DurationMs))
	}
	switch {
	case worst == nil:
		return "There is no record of that time: the page was closed, could not reach a gateway, or has yet to report."
	case connectingMs == totals.DurationMs:
		return fmt.Sprintf("The page reached a gateway, but no relay, %s. Its network, %s, probably blocks the media ports.", period,
			worst.Carrier)
	case totals.PoorCount == 0:
		return fmt.Sprintf("The page played on time %s.", period)
	}
	const minNoticedMs = 100
	var faults []string
	for _, fault := range []struct {
		format     string
		durationMs int64
	}{
		{"needed %s to connect", connectingMs}, {"missed %s of audio", totals.SilenceMs},
		{"showed a frozen picture for %s", totals.FreezeMs},
	} {
		if fault.durationMs >= minNoticedMs {
			faults = append(faults, fmt.Sprintf(fault.format, formatDuration(fault.durationMs)))
		}
	}
	return fmt.Sprintf("The page %s %s. At worst, its link from %s to %s had %.1f%% loss and a round trip of %d ms.",
		cmp.Or(strings.Join(faults, " and "), "played on time"), period, worst.Carrier, worst.Relay, float64(worst.LossPermille)/10,
		worst.RoundTripMs)
}

func formatDuration(durationMs int64) string {
	if durationMs >= 2*time.Minute.Milliseconds() {
		return fmt.Sprintf("%.0f min", float64(durationMs)/60_000)
	}
	return fmt.Sprintf("%.1f s", float64(durationMs)/1000)
}

// FindClasses returns the classes in which a gateway that answers has records of user. A course other than "" selects only its classes.
func (s *Service) FindClasses(ctx context.Context, user class.UserID, course string) (classes []api.ClassReference) {
	r := request{Operation: operationFindClasses, Selection: selection{Until: math.MaxUint32}, Student: computeStudentKey(user)}
	for _, part := range listSubmissions(s.callGateways(ctx, s.listGateways(), &r)) {
		if course == "" || course == part.Class.Identity.Course {
			classes = append(classes, api.ClassReference{Name: part.Class.Name, ID: part.Class.Identity.Route.ID})
		}
	}
	slices.SortFunc(classes, func(a, b api.ClassReference) int { return cmp.Compare(b.ID, a.ID) })
	return slices.Compact(classes)
}

// ConfirmRemovals makes every gateway apply the directory's tombstones to its store now, and describes those that have not. Each of
// those does so by itself once it can.
func (s *Service) ConfirmRemovals(ctx context.Context) (unconfirmed []string) {
	for _, r := range s.callGateways(ctx, s.listGateways(), &request{Operation: operationApplyTombstones}) {
		if r.Error != "" {
			unconfirmed = append(unconfirmed, r.gatewayName+" "+r.Error)
		}
	}
	return unconfirmed
}
