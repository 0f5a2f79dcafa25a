package gateway

import (
	"context"
	"fmt"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
)

// startGatewayWithReport returns a gateway with the one class "physics", whose lifecycle is report.
func startGatewayWithReport(ctx context.Context, report floor.LifecycleReport) (*Gateway, *fakeDirectory) {
	directory := &fakeDirectory{classes: map[string]api.Class{"physics": {Name: "physics", ID: 1}}, lifecycle: report}
	g := &Gateway{config: Config{Directory: directory}, classes: newClassCache(directory)}
	go g.classes.run(ctx)
	return g, directory
}

func TestOutageBetweenTwoChecksRestartsTheAwayTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, directory := startGatewayWithReport(t.Context(), floor.LifecycleReport{Lifecycle: class.Lifecycle{HasStarted: true}})
		go g.endAbandonedClasses(t.Context())
		time.Sleep(20 * time.Minute)
		directory.Lock()
		directory.lifecycle.RecoveryUnixSeconds++
		directory.Unlock()
		for _, expected := range []int{1, 0} {
			time.Sleep(20 * time.Minute)
			if count := len(requireValue(directory.ListClasses(t.Context()))); count != expected {
				t.Errorf("%d classes run, expected %d", count, expected)
			}
		}
	})
}

func TestBanIsAnsweredAtItsStampOrTheTimeout(t *testing.T) {
	for _, stampDelay := range []time.Duration{time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			g, directory := startGatewayWithReport(t.Context(), floor.LifecycleReport{Index: 2, FinalIndex: 1})
			defer time.AfterFunc(stampDelay, func() {
				directory.Lock()
				defer directory.Unlock()
				directory.lifecycle = floor.LifecycleReport{Index: 3, FinalIndex: 2}
			}).Stop()
			request, start := httptest.NewRequestWithContext(t.Context(), "PUT", "/", nil), time.Now()
			request.SetPathValue("name", "physics")
			request.SetPathValue("user", "student")
			_, err := g.newExclusionHandler(class.RequestBan)(t.Context(), request)
			if expected := min(stampDelay, stampTimeout); err != nil || (time.Since(start)-expected).Abs() > stampPollInterval {
				t.Errorf("the ban returned %v after %v, expected nil after %v", err, time.Since(start), expected)
			}
		})
	}
}

func (*fakeDirectory) CancelPendingEnds(context.Context, directory.ClassRecord) error { return nil }

func (*fakeDirectory) ReleaseEvents(context.Context, link.ClassRoute) error { return nil }

// stalledShardDirectory answers no read of a class in shard 0.
type stalledShardDirectory struct{ *fakeDirectory }

func (d stalledShardDirectory) ReadLifecycle(ctx context.Context, route link.ClassRoute) (floor.LifecycleReport, error) {
	if route.Shard == 0 {
		<-ctx.Done()
		return floor.LifecycleReport{}, ctx.Err()
	}
	return d.fakeDirectory.ReadLifecycle(ctx, route)
}

func TestStalledShardAndDormantClassesDelayNoOtherCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const classCount, duration = 200, time.Minute
		fake := &fakeDirectory{classes: map[string]api.Class{}}
		for index := range classCount {
			name, isDormant := fmt.Sprint(index), index%2 == 1 && index > 1
			fake.classes[name] = api.Class{Name: name, ID: class.ID(index + 1), Shard: uint8(index % 2), IsDormant: isDormant}
			if dormant := fake.classes[name]; isDormant {
				dormant.ScheduledStart = time.Now().Add(2 * placementLeadTime)
				fake.classes[name] = dormant
			}
		}
		g := &Gateway{config: Config{Directory: stalledShardDirectory{fake}}, classes: newClassCache(fake)}
		go g.classes.run(t.Context())
		go g.endAbandonedClasses(t.Context())
		time.Sleep(duration)
		fake.Lock()
		defer fake.Unlock()
		if expected := int(duration / maxAbsenceCheckInterval); fake.lifecycleReadCount != expected {
			t.Errorf("the responsive shard has had %d reads, expected %d", fake.lifecycleReadCount, expected)
		}
	})
}
