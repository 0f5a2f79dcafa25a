package gateway

import (
	"context"
	"errors"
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
)

func TestRepliesInProgressStayWithinTheCachesSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, readCount := newReadCache(100), 0
		startReply := func(key string) (finishReply func(), err error) {
			replyContext, finishReply := context.WithCancel(t.Context())
			_, err = loadCached(context.WithValue(t.Context(), replyContextKey{}, replyContext), cache, key, time.Minute,
				func(context.Context) (readResult[encodedReply], error) {
					readCount++
					return readResult[encodedReply]{size: 50, lifetime: time.Minute}, nil
				})
			return finishReply, err
		}
		finishFirst, _ := startReply("a")
		for _, key := range []string{"b", "c", "a", "b", "c"} {
			if _, err := startReply(key); errors.Is(err, errCacheFull) != (key == "c") {
				t.Errorf("key %q has the error %v, expected a refusal only of the third key", key, err)
			}
		}
		if readCount != 3 {
			t.Errorf("%d reads, expected 3", readCount)
		}
		finishFirst()
		time.Sleep(2 * time.Minute)
		if _, err := startReply("c"); !errors.Is(err, errCacheFull) || cache.size != 100 {
			t.Errorf("error = %v with %d bytes, expected expired replies in progress to keep their size", err, cache.size)
		}
	})
}

func TestOneStudentStartsFewReadsAndDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, readCounts := newReadCache(100), make(chan class.UserID, 200)
		for index := range 101 {
			user := class.UserID(fmt.Sprint("student-", index/100))
			ctx := attachActor(t.Context(), &auth.Claims{Role: auth.RoleStudent, User: user})
			go func() {
				_, _ = loadCached(ctx, cache, fmt.Sprint(index), time.Minute, func(context.Context) (readResult[int], error) {
					readCounts <- user
					time.Sleep(time.Second)
					return readResult[int]{}, nil
				})
			}()
		}
		time.Sleep(2 * time.Second)
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		if len(readCounts) != maxStudentReadCount+1 || len(cache.readCounts) > 0 {
			t.Errorf("%d reads have started, expected %d of one student and 1 of the other", len(readCounts), maxStudentReadCount)
		}
	})
}

// slowListDirectory counts the lists of ended classes, each of which takes a second.
type slowListDirectory struct {
	Directory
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
		if requests.Wait(); counter.listCount.Load() != maxStudentReadCount+1 {
			t.Errorf("%d lists were read, expected %d", counter.listCount.Load(), maxStudentReadCount+1)
		}
	})
}
