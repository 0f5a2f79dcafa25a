package system

import (
	"net/netip"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

func TestWHIPAndWHEPNeedNoPublicMediaAddress(t *testing.T) {
	t.Parallel()
	_, cluster, issueToken := startEmptyClass(t)
	for index, node := range cluster.Config.Nodes {
		if address := node.MediaAddress; address.IsValid() {
			// Nothing listens on the next loopback address.
			cluster.Config.Nodes[index].PublicMediaAddress = netip.AddrPortFrom(address.Addr().Next(), address.Port())
		}
	}
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	reloadNodes(t, cluster)
	publishSimulcast(t, cluster.GetGatewayURL("")+api.WHIPPath, issueToken(auth.RoleTeacher, "teacher"))
	player, _ := startPlayer(t, cluster.GetGatewayURL("")+api.WHEPPath, issueToken(auth.RoleStudent, "student"))
	player.waitForCount(t, "audio", 10)
}
