package node

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
)

func (g *gatewayFixture) joinClass(t *testing.T, name string, role auth.Role) api.Class {
	t.Helper()
	token := g.floor.signToken(auth.Claims{Role: role, Class: name})
	body := mustSucceed(json.Marshal(api.Request{Token: token, Fingerprint: auth.GetFingerprint([]byte("client"))}))
	var reply api.Reply
	if err := json.Unmarshal(g.requireRequest(t, "POST "+api.JoinPath, string(body)), &reply); err != nil {
		t.Fatal(err)
	}
	return reply.Class
}

// listActiveClasses returns the classes that recorders capture and gateways watch.
func (g *gatewayFixture) listActiveClasses(t *testing.T) (names []string) {
	for _, running := range mustSucceed(g.driver.ListClasses(t.Context())) {
		if running.IsPlaced() && !running.IsDormant {
			names = append(names, running.Name)
		}
	}
	slices.Sort(names)
	return names
}

func TestTermOfPreparedLessonsCostsNothingAndItsEveningIsSpread(t *testing.T) {
	const courseCount, week = 125, 7 * 24 * time.Hour
	weekCount := 40
	if testing.Short() {
		weekCount = 4
	}
	if directory.WakeDuration <= auth.TicketLifetime {
		t.Fatalf("WakeDuration is %v, expected more than TicketLifetime", directory.WakeDuration)
	}
	f, firstEvening := startFloorFixture(t, 4), time.Now().Add(24*time.Hour)
	g, slide, token := f.startGateway(t.Context()), encodeSlide(16), f.signToken(auth.Claims{Role: auth.RoleAdmin})
	g.createClass(t, "live", api.Schedule{IsRecorded: true})
	var courses errgroup.Group
	for course := range courseCount {
		courses.Go(func() error {
			for index := range weekCount {
				request := api.CreateClassRequest{Name: fmt.Sprint(course, "-", index)}
				request.ScheduledStart, request.IsRecorded = firstEvening.Add(time.Duration(index)*week), true
				for _, write := range []writeRequest{
					{"POST /v1/classes", string(mustSucceed(json.Marshal(request)))},
					{"PUT /v1/classes/" + request.Name + "/pages/0/slide", slide},
					{"PUT /v1/classes/" + request.Name + "/quizzes", `[{"text": "A", "correct": 1}]`},
				} {
					response := g.sendRequest(t.Context(), token, write.target, strings.NewReader(write.body))
					if response.Code != http.StatusOK {
						return fmt.Errorf("%s has status %d: %s", write.target, response.Code, response.Body)
					}
				}
			}
			return nil
		})
	}
	if err := courses.Wait(); err != nil {
		t.Fatal(err)
	}
	// Students open the first two lessons of one course after the other, which gives those their cores.
	byShard, byCore := map[uint8]int{}, map[link.NodeID]int{}
	for course := range 40 {
		joined := g.joinClass(t, fmt.Sprint(course, "-0"), auth.RoleStudent)
		byCore[joined.Cores[0]]++
		g.joinClass(t, fmt.Sprint(course, "-1"), auth.RoleStudent)
	}
	for _, running := range mustSucceed(g.driver.ListClasses(t.Context())) {
		if strings.HasSuffix(running.Name, "-0") {
			byShard[running.Shard]++
		}
	}
	if maxCount := 40/len(f.cluster.GetNodes(config.RoleCore)) + 1; slices.Max(slices.Collect(maps.Values(byCore))) > maxCount {
		t.Errorf("the first evening's classes by primary core are %v, expected at most %d each", byCore, maxCount)
	}
	if maxCount := courseCount * 3 / 2 / len(f.groups.Shards); slices.Max(slices.Collect(maps.Values(byShard))) > maxCount+1 {
		t.Errorf("the first evening's classes by shard are %v, expected at most %d each", byShard, maxCount+1)
	}
	g.joinClass(t, "0-1", auth.RoleTeacher)
	if active, expected := g.listActiveClasses(t), []string{"0-1", "live"}; !slices.Equal(active, expected) {
		t.Errorf("%d classes are active, starting with %q, expected %q", len(active), active[:min(len(active), 3)], expected)
	}
}
