package readcache

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/gateway/httpapi"
)

func TestReadCacheSharesReadsAndBoundsItsSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, readCounts := New(100), map[string]int{}
		checkReadCount := func(key string, expected int) {
			t.Helper()
			var requests sync.WaitGroup
			for range 10 {
				requests.Go(func() {
					_, _ = Load(t.Context(), cache, key, time.Minute, func(context.Context) (result Result[int], err error) {
						time.Sleep(time.Millisecond)
						readCounts[key]++
						if key == "failing" {
							err = errors.New("injected")
						}
						return Result[int]{Size: 50, Lifetime: time.Minute}, err
					})
				})
			}
			if requests.Wait(); readCounts[key] != expected {
				t.Errorf("key %q has been read %d times, expected %d", key, readCounts[key], expected)
			}
		}
		for _, key := range []string{"a", "b", "a", "c", "b", "failing", "failing"} {
			checkReadCount(key, 1)
		}
		checkReadCount("a", 2)
		time.Sleep(failedReadLifetime)
		checkReadCount("failing", 2)
		time.Sleep(time.Minute)
		checkReadCount("c", 2)
	})
}

func TestRepliesInProgressStayWithinTheCachesSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, readCount := New(100), 0
		startReply := func(key string) (finishReply func(), err error) {
			replyContext, finishReply := context.WithCancel(t.Context())
			_, err = Load(httpapi.WithReply(t.Context(), replyContext, time.Minute), cache, key, time.Minute,
				func(context.Context) (Result[httpapi.EncodedReply], error) {
					readCount++
					return Result[httpapi.EncodedReply]{Size: 50, Lifetime: time.Minute}, nil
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
		cache, readCounts := New(100), make(chan class.UserID, 200)
		for index := range 101 {
			user := class.UserID(fmt.Sprint("student-", index/100))
			ctx := httpapi.AttachActor(t.Context(), &auth.Claims{Role: auth.RoleStudent, User: user})
			go func() {
				_, _ = Load(ctx, cache, fmt.Sprint(index), time.Minute, func(context.Context) (Result[int], error) {
					readCounts <- user
					time.Sleep(time.Second)
					return Result[int]{}, nil
				})
			}()
		}
		time.Sleep(2 * time.Second)
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		if len(readCounts) != MaxStudentReadCount+1 || len(cache.readCounts) > 0 {
			t.Errorf("%d reads have started, expected %d of one student and 1 of the other", len(readCounts), MaxStudentReadCount)
		}
	})
}
