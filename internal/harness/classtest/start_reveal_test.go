package classtest

import (
	"encoding/json"
	"strconv"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/view"
)

// boardObserver follows the "lifecycle" events of a student's page.
type boardObserver struct {
	student   *person
	presence  view.Presence
	isVisible bool
}

func (o *boardObserver) updateVisibility(t *testing.T) {
	o.presence.Update(o.student.host.GetInstant(), o.student.readStatus().Lifecycle, &o.student.state, func(encoded []byte) {
		var event struct {
			Type                        string
			NeedsStart, IsBoardWithheld bool
		}
		if err := json.Unmarshal(encoded, &event); err != nil {
			t.Fatal(err)
		}
		if event.Type == "lifecycle" {
			o.isVisible = !event.NeedsStart && !event.IsBoardWithheld
		}
	})
}

// readShownPage returns the page of the "board" event that the student's page would get now.
func (o *boardObserver) readShownPage(t *testing.T) (page int) {
	model := view.Model{State: o.student.state, FirstPage: o.student.readStatus().Lifecycle.FirstPage}
	model.Emit = func(encoded []byte) {
		var event struct {
			Type string
			Page int
		}
		if err := json.Unmarshal(encoded, &event); err != nil {
			t.Fatal(err)
		} else if event.Type == "board" {
			page = event.Page
		}
	}
	model.EmitState()
	return page
}

// The start's attestation is not ordered with the events, and overtakes them on a lossy link.
func TestStartRevealsNoPageThatPrecedesTheTeachersTurn(t *testing.T) {
	for name, hasQuorum := range map[string]bool{"committed start": true, "uncommitted start": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			teacher := c.joinScheduledClass(link.RoleTeacher, "teacher")
			observers := make([]boardObserver, 12)
			for index := range observers {
				observers[index].student = c.joinScheduledClass(link.RoleStudent, class.UserID(strconv.Itoa(index)))
			}
			c.RunFor(3 * time.Second)
			for _, observer := range observers {
				observer.student.setOffline(true)
			}
			teacher.commitRequest(class.Request{Kind: class.RequestBoard, Board: class.BoardOperation{Kind: class.BoardShowPage, Page: 1}})
			c.setFloorCutOff(!hasQuorum)
			teacher.submitRequest(class.Request{Kind: class.RequestStart})
			c.waitUntil("the teacher is live", 5*time.Second, func() bool { return !teacher.readStatus().Lifecycle.NeedsStart })
			for _, observer := range observers {
				observer.student.setOffline(false)
				observer.student.setLink(badLink)
			}
			for range 4000 {
				for index := range observers {
					observer := &observers[index]
					if observer.updateVisibility(t); observer.isVisible && observer.readShownPage(t) != 1 {
						t.Fatalf("student %d sees page 0, expected page 1 or no board", index)
					}
				}
				c.RunFor(2 * time.Millisecond)
			}
			for index, observer := range observers {
				if !observer.isVisible {
					t.Errorf("the board of student %d is still withheld", index)
				}
			}
		})
	}
}
