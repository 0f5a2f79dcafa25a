package classtest

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/core"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement/reroute"
	"zuhra.academy/classroom/internal/relay"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// These tests show what a stolen relay can do beyond withholding and delaying.
// journal/bugs/k115-stolen-relay.md explains the expected failures.

const invitedUser, forgedUser = "invited-user", "invented-one"

// forgingRelay replaces invitedUser in everything that it receives.
type forgingRelay struct{ *relay.Worker }

func (f forgingRelay) HandleDatagram(now timeline.Instant, conn link.ConnID, datagram []byte) {
	f.Worker.HandleDatagram(now, conn, bytes.ReplaceAll(datagram, []byte(invitedUser), []byte(forgedUser)))
}

// startForgedClass returns a class whose first relay has changed the user of an invitation, and a viewer of that relay.
func startForgedClass(t *testing.T) (c *cluster, teacher, viewer *person) {
	c, teacher = startClass(t, clusterOptions{})
	c.processes[firstRelay].GetHosts()[0].Start(forgingRelay{c.relays[0]})
	viewer = c.joinAt("viewer", firstRelay)
	viewer.waitUntilPlaying()
	teacher.commitRequest(class.Request{Kind: class.RequestInvite, User: invitedUser})
	c.RunFor(2 * time.Second)
	return c, teacher, viewer
}

func findForgedInvitation(viewer *person) error {
	if slot, isOnStage := viewer.state.Stage.FindUser(forgedUser); isOnStage {
		return fmt.Errorf("%s has the forged invitation in slot %d", viewer.identity.User, slot)
	}
	return nil
}

func TestRelayCannotShowItsViewersAForgedEvent(t *testing.T) {
	_, _, viewer := startForgedClass(t)
	knownbug.ExpectFailure(t, "K115", findForgedInvitation(viewer))
}

func TestRelayCannotGiveACoreAForgedEvent(t *testing.T) {
	c, teacher, _ := startForgedClass(t)
	teacher.process.Kill()
	c.processes[floorNode].Kill()
	c.restartNodes(firstCore, secondCore)
	viewer := c.joinAt("other", secondRelay)
	c.RunFor(8 * time.Second)
	if err := findForgedInvitation(viewer); err != nil {
		t.Error(err)
	}
}

// routeVerifyingCore refuses a relay's connection without the proof, as a core's process does.
type routeVerifyingCore struct {
	*core.Core
	network link.Network
	proof   link.RouteProof
}

func (v routeVerifyingCore) HandleOpen(now timeline.Instant, conn link.ConnID, peer *link.Identity) {
	if peer != nil && peer.Node != firstCore && peer.Node != secondCore && peer.Class.Proof != v.proof {
		v.network.Close(conn)
	} else {
		v.Core.HandleOpen(now, conn, peer)
	}
}

// startIntruder subscribes at target with a ticket for route, whether or not that is answered.
func (c *cluster) startIntruder(role link.Role, route link.ClassRoute, target link.NodeID) *rawClient {
	trueRoute := c.route
	c.route = route
	r := &rawClient{client: c.addClient(role, "intruder", cleanLink)}
	c.route = trueRoute
	r.upstream = stream.NewUpstream(stream.NewHost(r.host.GetNetwork()), route, r)
	r.source = r.upstream.AddSource(link.Address{Node: target}, stream.Policy{IsProvisioned: true})
	r.source.SetDemand(stream.Demand{Active: true, Video: wire.AllVideo, Delay: time.Second})
	r.host.Start(r)
	return r
}

func TestRelayCannotWatchAClassWithoutAViewer(t *testing.T) {
	for name, role := range map[string]link.Role{"as a node": link.RoleNode, "as a student": link.RoleStudent} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			unproven := c.route
			c.route.Proof = link.RouteProof{1}
			for index, id := range c.route.Cores.GetNodes() {
				host := c.processes[id].GetHosts()[0]
				host.Start(routeVerifyingCore{c.cores[index], host.GetNetwork(), c.route.Proof})
			}
			teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
			early := c.startIntruder(role, unproven, firstRelay)
			c.RunFor(time.Second)
			viewer := c.joinAt("viewer", firstRelay)
			viewer.waitUntilPlaying()
			late := c.startIntruder(role, unproven, firstRelay)
			c.RunFor(3 * time.Second)
			viewer.checkHears(teacher)
			if count := len(early.frames) + len(late.frames); count > 0 {
				t.Errorf("the intruders have received %d frames, expected none", count)
			}
		})
	}
}

func TestRelayCannotGiveAnotherRelayFalseCoresInATicket(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	route := c.route
	c.route.Cores = link.Cores{thirdCore}
	c.joinAt("intruder", firstRelay)
	c.route = route
	c.RunFor(time.Second)
	viewer := c.joinAt("viewer", firstRelay)
	c.RunFor(5 * time.Second)
	viewer.failIf(viewer.state.Epoch.Teacher != teacher.identity.Session, "lacks the teacher's epoch", viewer.state.Epoch)
}

func TestRelayCannotGiveACoreFalseCoresInATicket(t *testing.T) {
	for _, name := range []string{"listed before", "listed after", "teacher"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			listCores := func() {
				c.gateway.Call(func(timeline.Instant) {
					c.gateway.GetMesh().Send(link.Address{Node: secondCore}, reroute.FirstCores{c.route.ID: c.route.Cores}.EncodeMessage())
				})
				c.RunFor(100 * time.Millisecond)
			}
			if name == "listed before" {
				listCores()
			}
			forged := c.route
			forged.Cores = link.Cores{secondCore}
			c.startIntruder(link.RoleNode, forged, secondCore)
			c.RunFor(500 * time.Millisecond)
			if name == "listed after" {
				listCores()
			}
			teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
			if name == "teacher" {
				c.RunFor(2 * time.Second)
			}
			c.setPartition(true, teacher.process, secondCore)
			c.setPartition(true, c.processes[firstRelay], firstCore)
			viewer := c.joinAt("viewer", firstRelay)
			c.RunFor(5 * time.Second)
			viewer.checkHears(teacher)
		})
	}
}

func TestRelayCannotStepTheClassClock(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	intruder, observer := c.startIntruder(link.RoleNode, c.route, firstCore), c.addObserver()
	getClassTime := func() timeline.ClassTime { return observer.upstream.Clock.GetClassTime(observer.host.GetInstant()) }
	before := getClassTime()
	intruder.sendChunks(wire.AppendSubscription(nil, &wire.Subscription{Version: 100, Active: true, Clock: before.Add(time.Hour)}))
	c.RunFor(5 * time.Second)
	if elapsed := getClassTime().Sub(before); elapsed > time.Minute {
		t.Errorf("the class clock has advanced by %v", elapsed)
	}
}
