package replay

import (
	"fmt"
	"maps"
	"testing"
	"testing/synctest"

	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

// viewsMesh answers each query with a page of that recorder's views.
type viewsMesh struct {
	recorders     *Recorders
	views         map[link.NodeID]recording.Views
	maxPageLength int
}

func (m *viewsMesh) Send(to link.Address, data []byte) {
	var query recording.Query
	_ = cbor.Unmarshal(data, &query)
	reply := recording.Reply{ID: query.ID, Views: maps.Clone(m.views[to.Node])}
	reply.NextView = reply.Views.SelectPage(query.FirstView)
	m.maxPageLength = max(m.maxPageLength, len(reply.Views))
	data, _ = cbor.Marshal(&reply)
	m.recorders.HandleReply(to.Node, data)
}

func TestViewsOfALargeClassAreSummedFromPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const viewCount, studentCount = recording.ViewPageLength * 6 / 5, 10
		mesh := &viewsMesh{views: map[link.NodeID]recording.Views{1: {}, 2: {}}}
		for index := range viewCount {
			// Each recorder lacks other views, so their pages end at different keys.
			for node, period := range map[link.NodeID]int{1: 10, 2: 20} {
				if index%period != int(node) {
					mesh.views[node][fmt.Sprint(index)] = recording.View{User: class.UserID(fmt.Sprint(index % studentCount)), Seconds: 1}
				}
			}
		}
		mesh.recorders = NewRecorders(mesh, func() []link.NodeID { return []link.NodeID{1, 2} })
		totals, isComplete := (&Library{recorders: mesh.recorders}).SumViews(t.Context(), 1)
		if !isComplete || len(totals) != studentCount || mesh.maxPageLength != recording.ViewPageLength {
			t.Errorf("isComplete = %v for %d students, with pages of up to %d views", isComplete, len(totals), mesh.maxPageLength)
		}
		for user, total := range totals {
			if total.Seconds != viewCount/studentCount {
				t.Errorf("student %s has %d s, expected %d", user, total.Seconds, viewCount/studentCount)
			}
		}
	})
}
