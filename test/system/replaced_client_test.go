package system

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

// delayedWrites is an http.RoundTripper that reports each write to a class on started, and sends it once released is closed.
type delayedWrites struct{ started, released chan struct{} }

func (d delayedWrites) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasPrefix(request.URL.Path, api.ClassesPath) {
		d.started <- struct{}{}
		<-d.released
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestReplacedGoClientChangesNothing(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startClass(t)
	admin := cluster.GetAdminClient()
	joinTeacher := func(options client.Options) *client.Client {
		token := requireValue(admin.IssueToken(ctx, api.TokenRequest{Class: className, Role: auth.RoleTeacher, User: "zuhra"}))
		teacher := requireValue(client.Join(ctx, admin.GatewayURL, token, options))
		t.Cleanup(teacher.Close)
		requireSuccess(t, teacher.WaitForPhase(ctx, client.PhaseOnStage))
		return teacher
	}
	writes := delayedWrites{started: make(chan struct{}, 1), released: make(chan struct{})}
	replaced := joinTeacher(client.Options{HTTPClient: &http.Client{Transport: writes}})
	results := map[string]chan error{}
	for name, call := range map[string]func() error{
		"SetSlide":    func() error { _, err := replaced.SetSlide(ctx, 0, newSlideFile(1)); return err },
		"RemoveSlide": func() error { return replaced.RemoveSlide(ctx, 1) },
		"EndClass":    func() error { return replaced.EndClass(ctx) },
	} {
		result := make(chan error, 1)
		results[name] = result
		go func() { result <- call() }()
		<-writes.started
	}
	successor := joinTeacher(client.Options{})
	requireSuccess(t, successor.BanStudent(ctx, "first"))
	close(writes.released)
	for name, result := range results {
		err := <-result
		if refusal, isRefusal := errors.AsType[*client.GatewayError](err); !isRefusal || refusal.Status != http.StatusForbidden {
			t.Errorf("delayed %s: %v, expected status 403", name, err)
		}
	}
	requireSuccess(t, replaced.WaitForPhase(ctx, client.PhaseEnded))
	for name, err := range map[string]error{"EndClass": replaced.EndClass(ctx), "SetMuted": replaced.SetMuted("student", true)} {
		if !errors.Is(err, client.ErrClassEnded) {
			t.Errorf("%s after PhaseEnded: %v, expected ErrClassEnded", name, err)
		}
	}
	requireSuccess(t, errors.Join(successor.BanStudent(ctx, "second"), successor.EndClass(ctx)))
}
