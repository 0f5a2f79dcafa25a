package gateway

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/readcache"
	"zuhra.academy/classroom/internal/gateway/store"
)

// slowListDirectory counts the lists of ended classes, each of which takes a second.
type slowListDirectory struct {
	store.Directory
	listCount atomic.Int32
}

func (d *slowListDirectory) ListEndedClasses(context.Context, directory.EndedQuery) ([]directory.ClassRecord, error) {
	d.listCount.Add(1)
	time.Sleep(time.Second)
	return nil, nil
}

func TestStudentsListsOfEndedClassesCauseFewReads(t *testing.T) {
	gatewayConfig := newFixture(t).config
	counter := &slowListDirectory{Directory: gatewayConfig.Directory}
	gatewayConfig.Directory = counter
	synctest.Test(t, func(t *testing.T) {
		g := New(gatewayConfig)
		var requests sync.WaitGroup
		for index := range 200 {
			path := api.EndedClassesPath + "?name=physics"
			requests.Go(func() { sendGetRequest(t, g, auth.RoleStudent, "one", fmt.Sprint(path, "&before=", index+1)) })
			requests.Go(func() {
				if reply := sendGetRequest(t, g, auth.RoleStudent, class.UserID(fmt.Sprint(index)), path); reply.Code != http.StatusOK {
					t.Errorf("student %d gets status %d", index, reply.Code)
				}
			})
		}
		if requests.Wait(); counter.listCount.Load() != readcache.MaxStudentReadCount+1 {
			t.Errorf("%d lists were read, expected %d", counter.listCount.Load(), readcache.MaxStudentReadCount+1)
		}
	})
}
