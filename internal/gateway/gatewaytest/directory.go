// Package gatewaytest holds the fakes that the tests of the gateway and of its packages share.
package gatewaytest

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/attendance"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/gateway/fleet"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func (*Directory) CancelPendingEnds(context.Context, directory.ClassRecord) error { return nil }

func (*Directory) ReleaseEvents(context.Context, link.ClassRoute) error { return nil }

// AttendedStartUnixSeconds is the start of the ended classes that Directory knows: 2027-01-06 11:00:00 UTC.
const AttendedStartUnixSeconds = 1799233200

// LookupClass knows two ended classes named "physics". The older one's report is deleted.
func (d *Directory) LookupClass(_ context.Context, name string, id class.ID) (directory.ClassRecord, error) {
	if name != "physics" || id > 2 {
		return directory.ClassRecord{}, floorclient.ErrClassNotFound
	}
	if id == 0 {
		id = 2
	}
	return directory.ClassRecord{Name: name, Route: link.ClassRoute{ID: id, StartUnixSeconds: AttendedStartUnixSeconds}, Ended: true}, nil
}

// ReadFile reveals a second quiz between its two pages.
func (d *Directory) ReadFile(_ context.Context, route link.ClassRoute, file floor.FileID) ([]byte, error) {
	if route.ID == 1 {
		return nil, floorclient.ErrNoFile
	}
	return floor.EncodeBody([]report.Page{
		{
			PageCount: 2, Quizzes: []quizzes.Record{{
				ID: 7, Text: "2 + 2?", Options: []string{"3", "4"}, Correct: 2, Counts: [class.MaxOptionCount]uint32{0, 1},
			}},
			Gaps:     []attendance.Gap{{Start: timeline.ClassOrigin.Add(2 * time.Minute), End: timeline.ClassOrigin.Add(3 * time.Minute)}},
			Students: []report.StudentRecord{{User: "b", Name: "Бобур", QuestionCount: 1}},
		},
		{PageCount: 2, Students: []report.StudentRecord{{
			User: "a", Name: "=1+1", JoinedAt: timeline.ClassOrigin.Add(time.Minute), LeftAt: timeline.ClassOrigin.Add(time.Hour),
			Attended: 1999600 * time.Millisecond, Choices: []class.Choice{2, 1},
		}}},
	}[file-floor.FirstAttendanceFile]), nil
}

func (d *Directory) ListEndedClasses(context.Context, directory.EndedQuery) ([]directory.ClassRecord, error) {
	return nil, nil
}

func (d *Directory) DeleteClass(context.Context, directory.ClassRecord) error { return nil }

// The tests of test/system run these two on real floor nodes.
func (*Directory) RunCommand(context.Context, directory.Command) (directory.Result, error) {
	return directory.Result{}, floorclient.ErrTimeout
}

func (*Directory) CommitErasure(context.Context, link.ClassRoute, floor.Erasure) error {
	return floorclient.ErrTimeout
}

// Directory is a store.Directory in memory. A test must hold its mutex to use the fields.
type Directory struct {
	sync.Mutex
	Classes map[string]api.Class
	lastID  class.ID
	Err     error

	Lifecycle floor.LifecycleReport
	// lifecycleByClass overrides lifecycle.
	LifecycleByClass   map[class.ID]floor.LifecycleReport
	LifecycleReadCount int
	lifecycleErr       error
	ClockOffset        time.Duration
}

func (d *Directory) CreateClass(_ context.Context, record directory.ClassRecord) (api.Class, error) {
	d.Lock()
	defer d.Unlock()
	if _, exists := d.Classes[record.Name]; !exists && d.Err == nil {
		d.lastID++
		record.Route.ID = d.lastID
		d.Classes[record.Name] = store.ConvertRecord(record)
	}
	return d.Classes[record.Name], d.Err
}

func (d *Directory) ListClasses(context.Context) ([]api.Class, error) {
	d.Lock()
	defer d.Unlock()
	if d.Err != nil {
		return nil, d.Err
	}
	return slices.Collect(maps.Values(d.Classes)), nil
}

func (d *Directory) EndClass(_ context.Context, name string, id class.ID) (bool, error) {
	d.Lock()
	defer d.Unlock()
	running, found := d.Classes[name]
	if id != 0 && id != running.ID {
		return false, d.Err
	}
	delete(d.Classes, name)
	return found, d.Err
}

func (d *Directory) EndAbandonedClass(ctx context.Context, running api.Class, _ class.Lifecycle) error {
	_, err := d.EndClass(ctx, running.Name, running.ID)
	return err
}

func (d *Directory) SubmitRequest(context.Context, link.ClassRoute, class.Request) error {
	d.Lock()
	defer d.Unlock()
	return d.Err
}

func (d *Directory) ReadLifecycle(_ context.Context, route link.ClassRoute) (floor.LifecycleReport, error) {
	d.Lock()
	defer d.Unlock()
	d.LifecycleReadCount++
	if report, exists := d.LifecycleByClass[route.ID]; exists {
		return report, nil
	}
	d.Lifecycle.UnixSeconds = uint32(time.Now().Add(d.ClockOffset).Unix())
	return d.Lifecycle, cmp.Or(d.lifecycleErr, d.Err)
}

func (d *Directory) SetLifecycle(lifecycle class.Lifecycle, err error) {
	d.Lock()
	defer d.Unlock()
	d.Lifecycle, d.lifecycleErr = floor.LifecycleReport{Lifecycle: lifecycle, Teacher: "t1"}, err
}

// TakeLifecycleReadCount returns the number of reads since its last call.
func (d *Directory) TakeLifecycleReadCount() (count int) {
	d.Lock()
	defer d.Unlock()
	count, d.LifecycleReadCount = d.LifecycleReadCount, 0
	return count
}

func (*Directory) EndPredecessor(context.Context, link.ClassRoute, bool) error {
	return errors.ErrUnsupported
}

func (*Directory) CommitInheritance(context.Context, link.ClassRoute, floor.Inheritance) (floor.SlideProgress, error) {
	return floor.SlideProgress{}, errors.ErrUnsupported
}

func (d *Directory) PlaceClass(_ context.Context, name string, route link.ClassRoute) (directory.ClassRecord, error) {
	d.Lock()
	defer d.Unlock()
	placed := d.Classes[name]
	if !placed.IsPlaced() && d.Err == nil {
		placed.Cores = route.Cores
		d.Classes[name] = placed
	}
	schedule := directory.Schedule{StartUnixSeconds: placed.ScheduledStart.Unix()}
	return directory.ClassRecord{Name: name, Route: placed.GetRoute(), Schedule: schedule}, d.Err
}

// WriteQuizzes refuses every write. test/system tests the prepared quizzes on real floor nodes.
func (*Directory) WriteQuizzes(context.Context, link.ClassRoute, floor.QuizzesWrite) (int, error) {
	return 0, floorclient.RefusedError{Refusal: class.RefusalStorageFull}
}

func (*Directory) SetRecording(_ context.Context, record directory.ClassRecord) (directory.ClassRecord, error) {
	return record, nil
}

// WriteSlide treats page 7 as over the class's limit.
func (d *Directory) WriteSlide(_ context.Context, _ link.ClassRoute, write floor.SlideWrite) (floor.SlideProgress, error) {
	if write.Page == 7 {
		return floor.SlideProgress{}, floorclient.RefusedError{Refusal: class.RefusalBoardFull}
	}
	return floor.SlideProgress{ID: 1, StoredSize: write.Offset + len(write.Data)}, nil
}

// NewStore returns a store for floor, in a cluster without nodes. Nothing refreshes its list of classes.
func NewStore(floor store.Directory) *store.Store {
	return store.New(store.Config{Directory: floor}, fleet.New(fleet.Config{}, &config.Cluster{}))
}
