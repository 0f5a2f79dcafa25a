package classtest

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/relay"
	"zuhra.academy/classroom/internal/timeline"
)

// These tests show what a stolen relay can still do beyond withholding and delaying. journal/k115-stolen-relay.md has the possible fixes.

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

func TestRelayCannotWatchAClassWithoutAViewer(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	base := c.addClient(link.RoleNode, "", cleanLink)
	base.identity.Node = secondRelay
	intruder := connectRaw(base, firstCore)
	c.RunFor(time.Second)
	var err error
	if count := len(intruder.frames); count > 0 {
		err = fmt.Errorf("the relay has received %d frames", count)
	}
	knownbug.ExpectFailure(t, "K115", err)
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
	var err error
	if viewer.state.Epoch.Teacher != teacher.identity.Session {
		err = fmt.Errorf("the viewer has the epoch %+v, expected that of the teacher", viewer.state.Epoch)
	}
	knownbug.ExpectFailure(t, "K115", err)
}
