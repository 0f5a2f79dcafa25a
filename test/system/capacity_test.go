package system

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
)

func TestCapacityUsageAndScrapeTargetsFollowTheCluster(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startClass(t)
	joinedAt, admin, gateway := time.Now(), cluster.GetAdminClient(), cluster.Config.GetNodes(config.RoleGateway)[0]
	joinClass(t, cluster, "north", auth.RoleStudent, "student").waitForAudio(t, teacherAuthor)
	for name, delay := range map[string]time.Duration{"soon": 30 * time.Minute, "later": 3 * time.Hour} {
		requireOutput(t, cluster, "class create "+name+" --expected-viewers 18000 --start "+time.Now().Add(delay).Format(time.RFC3339),
			name)
	}
	waitForOutput(t, cluster, "capacity", `north +6 +1 +1 +9001 +11\nsouth +6 +0 +1 +9000 +11$`)
	requireOutput(t, cluster, "capacity --within 4h", `north +6 +1 +1 +18001 +21\n`)
	if count := readMetric(t, gateway, `classroom_capacity_planned_worker_count{region="north"}`); count != 11 {
		t.Errorf("the metric plans %v workers, expected 11", count)
	}

	token, _ := createJoinToken(t, cluster, config.RoleRelay, time.Hour)
	member := startMember(t, cluster, config.RoleRelay, token)
	name := waitForMember(t, cluster, member).Name
	response, err := http.Get("http://" + gateway.DebugAddress.String() + "/scrape-targets")
	requireSuccess(t, err)
	defer response.Body.Close()
	var groups []struct {
		Targets []string
		Labels  map[string]string
	}
	requireSuccess(t, json.NewDecoder(response.Body).Decode(&groups))
	last := groups[len(groups)-1]
	if len(groups) != len(cluster.Config.Nodes)+1 || last.Targets[0] != member.Node.DebugAddress.String() ||
		last.Labels["instance"] != name {
		t.Errorf("scrape targets = %v, expected the fixed nodes and %s", groups, name)
	}

	var usage api.ClassUsage
	waitUntil(t, "the class has viewer-minutes", func() bool {
		usage = requireValue(admin.GetClassUsage(ctx, className, 0))
		return usage.ViewerMinutes > 0
	})
	var sentBytes float64
	for _, role := range []config.Role{config.RoleCore, config.RoleRelay} {
		for _, node := range cluster.Config.GetNodes(role) {
			sentBytes += readMetric(t, node, "classroom_"+string(role)+"_sent_bytes_total")
		}
	}
	// A viewer counts for the whole five seconds before each sample.
	if usage.ViewerMinutes > (time.Since(joinedAt)+5*time.Second).Minutes() || usage.SentBytes == 0 ||
		float64(usage.SentBytes) > sentBytes {
		t.Errorf("usage = %+v after %v, in which the nodes sent %v bytes", usage, time.Since(joinedAt), sentBytes)
	}
	requireSuccess(t, admin.EndClass(ctx, className))
	requireOutput(t, cluster, "class usage "+className, `MINUTES\n[1-9]\d+ +0\.[1-9] +0 +0\.0$`)
}

func TestCapacityCountsEachClassesViewersAgainstItsOwnEstimate(t *testing.T) {
	t.Parallel()
	_, cluster, _ := startEmptyClass(t)
	requireOutput(t, cluster, "class update "+className+" --expected-viewers 1", className)
	start := time.Now().Add(20 * time.Minute).Format(time.RFC3339)
	requireOutput(t, cluster, "class create upcoming --expected-viewers 10 --start "+start, "")
	requireOutput(t, cluster, "class create empty --expected-viewers 100", "")
	for _, user := range []client.UserID{"amina", "bilal", "zuhra"} {
		joinClass(t, cluster, "north", auth.RoleStudent, user)
	}
	waitForOutput(t, cluster, "capacity", `north +\d+ +3 +1 +113 `)
	requireOutput(t, cluster, "class update "+className+" --expected-viewers 5", className)
	requireOutput(t, cluster, "capacity", `north +\d+ +3 +1 +115 `)
}
