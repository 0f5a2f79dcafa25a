package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

// earlyAccepter calls Accept outside PhaseInvited, between a datagram and the next Advance, where a real loop runs a program's calls.
type earlyAccepter struct{ *person }

func (a earlyAccepter) HandleDatagram(now timeline.Instant, conn link.ConnID, datagram []byte) {
	if a.person.HandleDatagram(now, conn, datagram); a.phase != participant.PhaseInvited {
		a.Accept(now)
	}
}

func TestAcceptOutsidePhaseInvitedGivesNoConsent(t *testing.T) {
	for _, isRejoin := range []bool{false, true} {
		t.Run(fmt.Sprint("isRejoin=", isRejoin), func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			student := c.joinStudents(1, cleanLink)[0]
			if isRejoin {
				teacher.inviteStudent(student)
				student.process.Kill()
				student = c.join(link.RoleStudent, student.identity.User, cleanLink)
			}
			if student.host.Start(earlyAccepter{student}); !isRejoin {
				teacher.inviteStudent(student)
			}
			if c.RunFor(6 * time.Second); student.phase != participant.PhaseInvited {
				t.Errorf("phase = %v, expected PhaseInvited", student.phase)
			}
			student.host.Call(student.Accept)
			student.waitUntilPhase(participant.PhaseOnStage)
		})
	}
}
