package workload

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/cluster"
	"zuhra.academy/classroom/promises/history"
)

// class runs the people of one class.
type class struct {
	*Workload
	students []client.UserID
	// course is set in every second class. Its people have tokens for the course instead of the class.
	course string
	// teacher is the newest session of the teacher.
	teacher     atomic.Pointer[session]
	moderator   *session
	faultStarts chan struct{}
	// actors are the goroutines that make requests. stopActors ends them, and leaves the sessions open for the audit.
	actors     sync.WaitGroup
	stopActors context.CancelFunc
	// reservedStudents holds the students whose turn on stage some goroutine manages.
	reservedStudents sync.Map
	lastStrokeID     atomic.Uint64

	mutex    sync.Mutex
	record   *history.Class
	sessions []*session
	tokens   map[client.UserID]string
}

func startClass(ctx context.Context, w *Workload, index, studentCount int) (*class, error) {
	c := &class{
		Workload: w, tokens: map[client.UserID]string{}, faultStarts: make(chan struct{}),
		record: &history.Class{Name: fmt.Sprintf("promises-%d-%d", w.Seed, index)},
	}
	if index%2 == 1 {
		c.course = c.record.Name + "-course"
	}
	for number := range studentCount {
		c.students = append(c.students, client.UserID(fmt.Sprintf("s%d", number)))
	}
	regionIndex := c.newGenerator("region").IntN(len(cluster.Regions))
	if err := c.createWithTokens(ctx, regionIndex); err != nil {
		return nil, err
	}
	if err := c.joinTeacher(ctx, regionIndex); err != nil {
		return nil, err
	}
	moderator, err := c.joinSession(ctx, history.Moderator, cluster.CleanClients, index)
	if err != nil {
		return nil, err
	}
	c.moderator = moderator
	ctx, c.stopActors = context.WithCancel(ctx)
	c.startActor(ctx, "board", c.runBoard)
	c.startActor(ctx, "listings", c.runListings)
	c.startActor(ctx, "quizzes", c.runQuizzes)
	c.startActor(ctx, "bans", c.runBans)
	c.startActor(ctx, "replies", c.runReplies)
	c.startActor(ctx, "prepared-quizzes", c.runPreparedQuizzes)
	gatewayURL := w.GatewayURLs[index%len(w.GatewayURLs)]
	c.startActor(ctx, "http-exclusions", func(ctx context.Context, random generator) { c.runHTTPExclusions(ctx, random, gatewayURL) })
	c.startActor(ctx, "http-lifecycles", func(ctx context.Context, random generator) { c.runHTTPLifecycles(ctx, random, gatewayURL) })
	if index > 0 {
		c.startActor(ctx, "teacher", c.runTeacherChanges)
	}
	for number := range concurrentTurnCount {
		c.startActor(ctx, fmt.Sprint("turns", number), c.runTurns)
	}
	for number, user := range c.students {
		c.startActor(ctx, string(user), func(ctx context.Context, random generator) { c.runStudent(ctx, random, number) })
	}
	return c, nil
}

func (c *class) createWithTokens(ctx context.Context, regionIndex int) error {
	description := map[string]any{"name": c.record.Name, "is_recorded": c.IsRecorded}
	if c.course != "" {
		description["course"] = c.course
		// A course's token must not lead to its next lesson.
		next := map[string]any{"name": c.record.Name + "-next", "course": c.course, "scheduled_start": time.Now().Add(24 * time.Hour)}
		if err := c.callAPI(ctx, http.MethodPost, "/v1/classes", next, &struct{}{}); err != nil {
			return err
		}
	}
	if c.IsLocal {
		description["region"] = cluster.Regions[regionIndex]
	}
	if err := c.callAPI(ctx, http.MethodPost, "/v1/classes", description, &struct{}{}); err != nil {
		return err
	}
	for _, user := range append([]client.UserID{history.Teacher, history.Moderator}, c.students...) {
		if _, err := c.issueToken(ctx, user); err != nil {
			return err
		}
	}
	return nil
}

// issueToken replaces the token of user.
func (c *class) issueToken(ctx context.Context, user client.UserID) (string, error) {
	var reply struct{ Token string }
	claims := map[string]any{"class": c.record.Name, "role": getRole(user), "user": user}
	if c.course != "" {
		delete(claims, "class")
		claims["course"] = c.course
	}
	if err := c.callAPI(ctx, http.MethodPost, "/v1/tokens", claims, &reply); err != nil {
		return "", err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tokens[user] = reply.Token
	return reply.Token, nil
}

func (c *class) getToken(user client.UserID) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tokens[user]
}

// getRole returns the role of user. The teacher and the moderator have their role as their user ID.
func getRole(user client.UserID) string {
	if user == history.Teacher || user == history.Moderator {
		return string(user)
	}
	return history.Student
}

func (c *class) newGenerator(name string) generator {
	return newGenerator(c.Seed, c.record.Name+"/"+name)
}

func (c *class) startActor(ctx context.Context, name string, run func(context.Context, generator)) {
	c.actors.Go(func() { run(ctx, c.newGenerator(name)) })
}

// pickAuthor returns the teacher or the moderator, so that requests about one student take different paths.
func (c *class) pickAuthor(random generator) *session {
	if random.drawPercent(30) {
		return c.moderator
	}
	return c.teacher.Load()
}

func (c *class) addRequest(request history.Request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.record.Requests = append(c.record.Requests, request)
}
