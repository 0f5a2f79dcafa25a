package system

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

func TestWritesReachTheRightClassOfAReusedName(t *testing.T) {
	t.Parallel()
	ctx, cluster, earlier := startClass(t)
	north, south := *cluster.GetAdminClient(), *cluster.GetAdminClient()
	north.GatewayURL, south.GatewayURL = cluster.GetGatewayURL("north"), cluster.GetGatewayURL("south")
	requireValue(south.ListClasses(ctx))
	requireSuccess(t, earlier.EndClass(ctx))
	requireValue(north.CreateClass(ctx, api.CreateClassRequest{Name: className}))
	if err := south.BanStudent(ctx, className, "student"); err != nil {
		t.Errorf("ban at a gateway that has cached the earlier class: %v", err)
	}

	path := fmt.Sprintf("%s%s/%s/pages/0/slide?id=%d", north.GatewayURL, api.ClassesPath, url.PathEscape(className), earlier.GetClass().ID)
	request := requireValue(http.NewRequestWithContext(ctx, http.MethodDelete, path, nil))
	request.Header.Set("Authorization", "Bearer "+north.AdminToken)
	response, err := http.DefaultClient.Do(request)
	requireSuccess(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusNotFound {
		t.Errorf("removing a slide of the earlier class: status %d, expected 404", response.StatusCode)
	}
	requireSuccess(t, earlier.WaitForPhase(ctx, client.PhaseEnded))
	for call, err := range map[string]error{"RemoveSlide": earlier.RemoveSlide(ctx, 0), "AcceptInvitation": earlier.AcceptInvitation(ctx)} {
		if !errors.Is(err, client.ErrClassEnded) {
			t.Errorf("%s after the end: %v, expected ErrClassEnded", call, err)
		}
	}

	t.Run("through a fallback gateway", func(t *testing.T) {
		proxy := httptest.NewServer(httputil.NewSingleHostReverseProxy(requireValue(url.Parse(north.GatewayURL))))
		token := requireValue(north.IssueToken(ctx, api.TokenRequest{Class: className, Role: auth.RoleTeacher, User: "next"}))
		next := requireValue(client.Join(ctx, proxy.URL, token, client.Options{FallbackGatewayURLs: []string{south.GatewayURL}}))
		defer next.Close()
		proxy.Close()
		_, err := next.SetSlide(ctx, 0, newSlideFile(1))
		requireSuccess(t, errors.Join(err, next.EndClass(ctx)))
	})
}
