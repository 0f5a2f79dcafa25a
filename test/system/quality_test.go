package system

import (
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/maxmind/mmdbwriter"
	"github.com/maxmind/mmdbwriter/mmdbtype"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/gateway/quality"
	"zuhra.academy/classroom/internal/harness/namespace"
)

// writeCarrierDatabase gives the subnet 10.N.0.0/16 the element N-1 of names.
func writeCarrierDatabase(t *testing.T, names ...string) string {
	tree := requireValue(mmdbwriter.New(mmdbwriter.Options{DatabaseType: "test", IncludeReservedNetworks: true}))
	for index, name := range names {
		network := &net.IPNet{IP: net.IP{10, byte(index + 1), 0, 0}, Mask: net.CIDRMask(16, 32)}
		requireSuccess(t, tree.Insert(network, mmdbtype.Map{"autonomous_system_organization": mmdbtype.String(name)}))
	}
	file := requireValue(os.Create(filepath.Join(t.TempDir(), "carriers.mmdb")))
	requireValue(tree.WriteTo(file))
	requireSuccess(t, file.Close())
	return file.Name()
}

// startClassForSubnets starts a class on a cluster whose address the subnets reach.
func startClassForSubnets(t *testing.T, database string) *localcluster.Cluster {
	runTool(t, "ip", "address", "add", "10.0.0.1/32", "dev", "lo")
	cluster := requireValue(localcluster.Create(localcluster.Options{
		Directory: t.TempDir(), Binary: binaryPath, Address: netip.MustParseAddr("10.0.0.1"),
	}))
	t.Cleanup(func() { requireSuccess(t, cluster.Stop()) })
	cluster.Config.AddressDatabases = []string{database}
	for _, gateway := range cluster.Config.GetNodes(config.RoleGateway) {
		gateway.PlainHTTP = true
	}
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	requireSuccess(t, cluster.Start(t.Context()))
	requireValue(cluster.GetAdminClient().CreateClass(t.Context(), api.CreateClassRequest{Name: className}))
	teacher := joinClass(t, cluster, "north", auth.RoleTeacher, "teacher")
	requireSuccess(t, teacher.WaitForPhase(t.Context(), client.PhaseOnStage))
	teacher.startPublishing(t, teacherAuthor, synth.GetReferenceMedia().TeacherVideo)
	return cluster
}

func TestQualityRecordsNameTheLossyAndTheBlockedSubnet(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	cluster := startClassForSubnets(t, writeCarrierDatabase(t, "CleanTel", "LossyNet"))
	gatewayPort := cluster.Config.GetNodes(config.RoleGateway)[0].HTTPAddress.Port()
	subnets := []*subnet{
		startSubnet(t, cluster, 1, "north", "accept", "clean-1", "clean-2"),
		startSubnet(t, cluster, 2, "south", "meta l4proto udp numgen random mod 100 < 25 drop", "lossy-1", "lossy-2"),
		startSubnet(t, cluster, 3, "north", fmt.Sprint("th sport != ", gatewayPort, " drop"), "blocked"),
	}
	subnets[0].waitForLine(t)
	subnets[1].waitForLine(t)
	for _, s := range subnets {
		s.advance()
	}
	for _, user := range []string{"clean-1", "clean-2", "lossy-1", "lossy-2", "blocked"} {
		waitForOutput(t, cluster, "student show "+className+" "+user, "Go client")
	}
	requireSuccess(t, cluster.GetAdminClient().EndClass(t.Context(), className))

	// A stall of the machine can make any minute poor, but loses no packet.
	var summary api.QualitySummary
	requireSuccess(t, json.Unmarshal([]byte(requireOutput(t, cluster, "class quality --json "+className, "")), &summary))
	groups := map[string]api.QualityGroup{}
	for _, group := range summary.Groups {
		groups[group.Name] = group
	}
	clean, lossy, blocked := groups["CleanTel"], groups["LossyNet"], groups["10.3.0.0/16"]
	if len(groups) != 3 || clean.LossPermille > 20 || clean.Bytes == 0 || lossy.LossPermille < 80 || lossy.PoorCount < 2 ||
		blocked.UnconnectedCount != blocked.RecordCount || len(summary.Gaps) > 0 {
		t.Fatalf("the summary is %+v, expected loss only in LossyNet, and no connection from 10.3.0.0/16", summary)
	}
	if (isRealtime || clean.PoorCount == 0) && (summary.Groups[0].Name != "LossyNet" || !lossy.IsOutlier || clean.IsOutlier) {
		t.Errorf("the groups are %+v, expected LossyNet first, and not CleanTel, as an outlier", summary.Groups)
	}
	t.Log(requireOutput(t, cluster, "class quality --by carrier "+className, `LossyNet +2 `))
	requireOutput(t, cluster, "class quality --by city", `10\.2\.0\.0/24 +2 `)
	requireOutput(t, cluster, "class quality --by browser --from "+time.Now().Add(-time.Hour).UTC().Format("15:04Z"), `Go client +5 `)
	requireOutput(t, cluster, "class quality --by relay "+className, `(?s)relay-\d.*\nall +5 `)
	at := " --at " + lossy.Series[0].Time.Format(time.RFC3339)
	t.Log(requireOutput(t, cluster, "student show "+className+" lossy-1"+at, `(?s)in that minute.*relay-\d +LossyNet +10\.2\.0\.0/24`))
	requireOutput(t, cluster, "student show "+className+" blocked", `reached a gateway, but no relay.*10\.3\.0\.0/16`)
	waitForOutput(t, cluster, "usage --from 2020-01-01", `\n`+className+` +\d+ +[1-9]\d+ +\d`)

	// The second gateway has admitted the lossy students.
	holder := cluster.Config.GetNodes(config.RoleGateway)[1]
	requireSuccess(t, cluster.KillNode(holder.ID))
	output := requireOutput(t, cluster, "class quality "+className, `(?s)CleanTel.*INCOMPLETE.*gateway-2`)
	if strings.Contains(output, "Lossy") {
		t.Errorf("the output is %q, expected no record of the dead gateway", output)
	}
	// The attendance accepts reports for 15 minutes, so the erasure stays pending there.
	requireCommandFailure(t, cluster, "student erase lossy-1", "gateway-2 does not answer")
	requireSuccess(t, cluster.StartNode(holder.ID))
	waitForOutput(t, cluster, "student show "+className+" lossy-2", "LossyNet")
	requireOutput(t, cluster, "student show "+className+" lossy-1", "There is no record")

	requireSuccess(t, cluster.KillNode(holder.ID))
	requireSuccess(t, os.RemoveAll(cluster.Config.GetDataDirectory(holder)+quality.DirectorySuffix))
	requireSuccess(t, cluster.StartNode(holder.ID))
	waitForOutput(t, cluster, "class quality "+className, `(?s)CleanTel.*INCOMPLETE: .* before \S+ may be missing at gateway-2\.`)
}
