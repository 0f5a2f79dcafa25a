package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
)

func TestLastDecisionBeforeATakeoverOutlastsAPartition(t *testing.T) {
	// Behind the partition, a session joins (j), unmutes (u), mutes (m) or closes (c). Outside it, one joins (J), unmutes (U) or mutes (M).
	for steps, expected := range map[string]bool{
		"uJ": false, "uJJJ": false, "umuJ": false, "umJU": false,
		"umJ": true, "uJm": true, "uJM": true, "uJMJ": true, "Ju": true, "JuJ": true, "JMuJ": true, "umJuJ": true,
		"JjucJ": false, "JMjucJJ": false, "jucJ": false, "JjucJM": true, "JjJucJ": true, "jJucJ": true, "JjumcJ": true,
	} {
		t.Run(steps, func(t *testing.T) {
			c, first, speaker, viewer := startSettledClass(t, clusterOptions{})
			first.setMuted(speaker, true)
			c.RunFor(time.Second)
			c.setFirstCoreCutOff(true, speaker)
			c.setPartition(true, first.process, secondCore, firstRelay, secondRelay)
			var last *person
			for _, step := range steps {
				switch step {
				case 'J':
					last = c.join(link.RoleTeacher, "teacher", cleanLink)
					c.setPartition(true, last.process, firstCore)
					c.RunFor(3 * time.Second)
				case 'j':
					first.host.Call(first.Close)
					first = c.join(link.RoleTeacher, "teacher", cleanLink)
					c.setPartition(true, first.process, secondCore, firstRelay, secondRelay)
					c.RunFor(3 * time.Second)
				case 'c':
					first.host.Call(first.Close)
				case 'u', 'm':
					first.setMuted(speaker, step == 'm')
				default:
					last.setMuted(speaker, step == 'M')
				}
				c.RunFor(time.Second)
			}
			c.setFirstCoreCutOff(false, speaker)
			c.RunFor(5 * time.Second)
			slot, _ := viewer.state.Stage.FindUser(speaker.identity.User)
			if viewer.muted[slot] != expected || last.muted[slot] != expected || viewer.state.Mutes[slot].IsMuted != expected {
				t.Errorf("isMuted is %t for the viewer, %t for the teacher and %t in the log, expected %t",
					viewer.muted[slot], last.muted[slot], viewer.state.Mutes[slot].IsMuted, expected)
			}
		})
	}
}
