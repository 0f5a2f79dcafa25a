package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/wire"
)

func TestRelayRenewsASpeakerWhoHasLostEveryCoreAfterAReload(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	isRenewed := false
	speaker := c.joinWithConfig(link.RoleStudent, "speaker", cleanLink, participant.Config{
		Relays:        []link.NodeID{firstRelay, secondRelay},
		HandleRenewal: func(notice *wire.Notice) { isRenewed = isRenewed || notice.Ticket != "" },
	})
	speaker.waitUntilPlaying()
	teacher.promoteStudent(speaker)
	c.RunFor(3 * time.Second)
	c.reloadNodes()
	c.RunFor(3 * time.Second)
	speaker.failIf(!isRenewed, "got no renewal on the idle connection after the reload", isRenewed)
	isRenewed = false
	c.setPartition(true, speaker.process, firstCore, secondCore)
	if c.RunFor(4 * time.Second); !isRenewed {
		t.Error("the speaker got no renewal with the cores' addresses within 4 s")
	}
}
