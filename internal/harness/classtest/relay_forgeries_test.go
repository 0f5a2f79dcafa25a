package classtest

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/relay"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// These tests show what a stolen relay can give its viewers besides forged events.

// replacingRelay replaces original with forged, which has the same size, in everything that it receives.
type replacingRelay struct {
	*relay.Worker
	original, forged []byte
}

func (r replacingRelay) HandleDatagram(now timeline.Instant, conn link.ConnID, datagram []byte) {
	r.Worker.HandleDatagram(now, conn, bytes.ReplaceAll(datagram, r.original, r.forged))
}

// joinAtReplacingRelay returns the first viewer of the first relay, which therefore has yet to load the class.
func (c *cluster) joinAtReplacingRelay(original, forged string) *person {
	c.processes[firstRelay].GetHosts()[0].Start(replacingRelay{c.relays[0], []byte(original), []byte(forged)})
	viewer := c.joinAt("viewer", firstRelay)
	c.RunFor(3 * time.Second)
	return viewer
}

func TestRelayCannotShowItsViewersAForgedSnapshot(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	teacher.commitRequest(class.Request{Kind: class.RequestInvite, User: invitedUser})
	c.RunFor(4 * time.Second)
	knownbug.ExpectFailure(t, "K115", findForgedInvitation(c.joinAtReplacingRelay(invitedUser, forgedUser)))
}

func TestRelayCannotShowItsViewersAForgedPage(t *testing.T) {
	const original, forged = "The exam is on Monday", "The exam is on Friday"
	c, teacher := startClass(t, clusterOptions{})
	teacher.commitRequest(class.Request{Kind: class.RequestAnnounce, Text: original})
	c.RunFor(4 * time.Second)
	var err error
	if viewer := c.joinAtReplacingRelay(original, forged); viewer.state.Prompts.Settings.Announcement == forged {
		err = fmt.Errorf("the viewer has the announcement %q", forged)
	}
	knownbug.ExpectFailure(t, "K115", err)
}

func TestRelayCannotPlayItsViewersAForgedFrame(t *testing.T) {
	const payloadSize, forgedFill = 40, 0xEE
	c, teacher := startClass(t, clusterOptions{})
	encodePayload := func(fill byte) string {
		return string(append([]byte{payloadSize}, bytes.Repeat([]byte{fill}, payloadSize)...))
	}
	viewer := c.joinAtReplacingRelay(encodePayload(byte(teacher.identity.Session)), encodePayload(forgedFill))
	var err error
	if slices.ContainsFunc(viewer.played, func(frame wire.Frame) bool { return frame.Payload[0] == forgedFill }) {
		err = fmt.Errorf("%s has played a forged frame as the teacher's", viewer.identity.User)
	}
	knownbug.ExpectFailure(t, "K115", err)
}
