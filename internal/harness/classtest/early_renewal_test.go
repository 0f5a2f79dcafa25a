package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestTicketOfAnotherKeyIsRenewedWithinThreeSeconds(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	student, isRenewed := c.addClient(link.RoleStudent, "student", cleanLink), false
	student.identity.NeedsRenewal = true
	connectRaw(student, firstRelay).upstream.HandleNotice = func(_ timeline.Instant, notice *wire.Notice) {
		isRenewed = isRenewed || notice.Ticket != ""
	}
	c.waitUntil("the student has a new ticket", 3*time.Second, func() bool { return isRenewed })
}
