package client

import (
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// WriteQuizzes commits one chunk of the prepared quizzes in the shard of route, and replaces them if the upload is then whole.
// done gets the offset of the next chunk, or the upload's size after the replacement. It sets the Class, Cores, Token and Fence of write.
func (d *Directory) WriteQuizzes(now timeline.Instant, route link.ClassRoute, write floor.QuizzesWrite, done func(int, error)) {
	d.proposeToShard(now, route, &fence.Fence{}, func(token uint64, fence *fence.Fence) *floor.Batch {
		write.Class, write.Cores, write.Token, write.Fence = route.ID, route.Cores, token, *fence
		if fence.Index != 0 {
			write.Offset, write.Data = 0, nil
		}
		return &floor.Batch{Quizzes: new(write)}
	}, func(_ timeline.Instant, result *floor.Result, err error) {
		if err == nil && result.Answer != nil {
			done(write.Upload.Size, nil)
		} else {
			done(result.NextOffset, err)
		}
	})
}
