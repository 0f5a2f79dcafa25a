package timetable

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/store"
)

// maxStateReadCount bounds the concurrent reads of shards for the parameter "state".
const maxStateReadCount = 64

func parseFilter(request *http.Request) (directory.Filter, error) {
	query := request.URL.Query()
	filter := directory.Filter{Course: query.Get("course"), ExternalID: query.Get("external_id")}
	for _, name := range []string{"course", "external_id"} {
		if query.Has(name) && query.Get(name) == "" {
			return filter, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
				"parameter %q is empty; omit it to select all classes", name)
		}
	}
	for name, target := range map[string]*int64{"from": &filter.FromUnixSeconds, "until": &filter.UntilUnixSeconds} {
		if !query.Has(name) {
			continue
		}
		parsed, err := httpapi.ParseTime(request, name)
		// In a filter, 0 selects all.
		if err != nil || name == "until" && parsed.Unix() == 0 {
			return filter, httpapi.NewTimeError(name, query.Get(name))
		}
		*target = parsed.Unix()
	}
	return filter, nil
}

// FindRunningClasses lists the running classes that the request's parameters select.
func (s *Service) FindRunningClasses(ctx context.Context, request *http.Request) (any, error) {
	filter, err := parseFilter(request)
	if err != nil {
		return nil, err
	}
	state, states := request.URL.Query().Get("state"), []string{api.StateScheduled, api.StateWaiting, api.StateLive, api.StateAway}
	if state != "" && !slices.Contains(states, state) {
		return nil, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
			`parameter "state" is %q, expected one of %v`, state, states)
	}
	list, err := s.listClasses(ctx)
	list.Classes = slices.DeleteFunc(list.Classes,
		func(c api.Class) bool { return !filter.Matches(c.Course, c.ExternalID, c.GetPlannedStart().Unix()) })
	if err != nil || state == "" {
		return list, err
	}
	var reads errgroup.Group
	reads.SetLimit(maxStateReadCount)
	for index, running := range list.Classes {
		reads.Go(func() error {
			actual := s.readClassInfo(ctx, running, false).State
			if actual == api.StateUnknown {
				return httpapi.NewUnavailableError(fmt.Errorf("the state of class %q is unknown", running.Name))
			} else if actual != state {
				list.Classes[index].ID = 0
			}
			return nil
		})
	}
	err = reads.Wait()
	return api.ClassList{Classes: slices.DeleteFunc(list.Classes, func(c api.Class) bool { return c.ID == 0 })}, err
}

// patchSchedule applies a JSON merge patch to the fields of schedule.
func patchSchedule(schedule api.Schedule, patch map[string]json.RawMessage) (patched api.Schedule, err error) {
	// ConvertRecord gives every schedule an encoding, and the values of patch are valid JSON.
	var fields map[string]json.RawMessage
	encoded, _ := json.Marshal(schedule)
	_ = json.Unmarshal(encoded, &fields)
	for name, value := range patch {
		// The decoder ignores the letter case of names, so a field must not occur in two spellings.
		fields[strings.ToLower(name)] = value
	}
	encoded, _ = json.Marshal(fields)
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&patched); err != nil {
		return patched, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, "invalid JSON request body: %s", err)
	}
	return patched, nil
}

// checkScheduleChange returns a 409 error if the class of record can no longer get schedule.
func (s *Service) checkScheduleChange(ctx context.Context, record directory.ClassRecord, schedule directory.Schedule) error {
	refuseField := func(field, reason string) error {
		return httpapi.NewError(http.StatusConflict, api.CodeRefused, "field %q of class %q cannot change: %s", field, record.Name, reason)
	}
	const placedReason = "the class has its cores or has ended, so people may have joined with the old value"
	switch isInUse := record.IsPlaced() || record.Ended; {
	case isInUse && schedule.IsRecorded != record.Schedule.IsRecorded:
		return refuseField("is_recorded", placedReason)
	case isInUse && schedule.MaxLayerCount != record.Schedule.MaxLayerCount:
		return refuseField("max_video_layer", placedReason)
	case schedule.StartUnixSeconds == record.Schedule.StartUnixSeconds:
		return nil
	case schedule.StartUnixSeconds == 0 || record.Schedule.StartUnixSeconds == 0:
		return refuseField("scheduled_start", "it can be moved, but not added or removed; end the class and create it again")
	}
	switch state := s.readClassInfo(ctx, store.ConvertRecord(record), record.Ended).State; state {
	case api.StateScheduled, api.StateWaiting:
		return nil
	case api.StateUnknown:
		return httpapi.NewUnavailableError(fmt.Errorf("the state of class %q is unknown", record.Name))
	default:
		return refuseField("scheduled_start", "the class has the state "+state)
	}
}

// UpdateClass applies the JSON merge patch in the request's body to the schedule of a class.
func (s *Service) UpdateClass(ctx context.Context, request *http.Request) (any, error) {
	return httpapi.DecodeBody(func(ctx context.Context, patch map[string]json.RawMessage) (any, error) {
		patched, err := s.store.FindReportedClass(ctx, request)
		if err != nil {
			return nil, err
		}
		err = s.store.ChangeRecord(ctx, patched, func(record directory.ClassRecord) (command directory.Command, err error) {
			patched = record
			patched.Schedule, err = s.preparePatch(ctx, record, patch)
			return directory.Command{
				Operation: directory.OperationSetSchedule, Schedule: patched.Schedule, ScheduleRevision: record.ScheduleRevision,
			}, err
		})
		if err != nil {
			return nil, err
		}
		// The change is stored even if this refresh fails.
		_, _ = s.store.Classes.RefreshClasses(ctx)
		return store.ConvertRecord(patched), nil
	})(ctx, request)
}

// preparePatch returns the patched schedule of record, if the class can get it. No timeout of the earlier schedule ends the class
// afterward, while record keeps its ScheduleRevision.
func (s *Service) preparePatch(
	ctx context.Context, record directory.ClassRecord, patch map[string]json.RawMessage,
) (directory.Schedule, error) {
	patched, err := patchSchedule(store.ConvertRecord(record).Schedule, patch)
	if err != nil {
		return directory.Schedule{}, err
	}
	schedule, err := parseSchedule(patched)
	schedule.ViewerCodeKey = cmp.Or(record.Schedule.ViewerCodeKey, schedule.ViewerCodeKey)
	if err == nil && !record.Schedule.IsRecorded {
		err = s.checkRecorders(patched)
	}
	if err != nil {
		return schedule, err
	}
	if record.MayHaveEnded && !record.Ended {
		if err := s.store.Directory.CancelPendingEnds(ctx, record); err != nil {
			return schedule, httpapi.NewUnavailableError(err)
		}
	}
	return schedule, s.checkScheduleChange(ctx, record, schedule)
}
