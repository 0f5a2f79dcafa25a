package gateway

import (
	"context"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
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

func (*fakeDirectory) CancelTimeouts(context.Context, directory.ClassRecord) error { return nil }
