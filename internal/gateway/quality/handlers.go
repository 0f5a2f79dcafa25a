package quality

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/tombstone"
	"zuhra.academy/classroom/internal/gateway/fleet"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	classstore "zuhra.academy/classroom/internal/gateway/store"
)

// This file serves the HTTP API.

const (
	// QueryTimeout bounds a request that reads records or usage.
	QueryTimeout = 30 * time.Second

	// reportGrace is the time after the end of a class in which its clients' last reports are taken.
	reportGrace = 15 * time.Minute
	// A student may report once in each studentReportInterval, after a burst that covers repeated reloads.
	studentReportInterval, studentBurstCount = 5 * time.Second, 20

	defaultGroupCount, maxGroupCount = 20, 200
	// defaultPeriod applies to a summary of all classes, and maxPeriod to every summary.
	defaultPeriod = 3 * time.Hour
	maxPeriod     = 7 * 24 * time.Hour
	// A student's records are those within studentMargin of the requested time, or else those of the last maxStudentPeriod of the class.
	studentMargin    = 10 * time.Minute
	maxStudentPeriod = 12 * time.Hour
)

// Handlers connects a Service with the HTTP API. Package gateway authorizes each request first.
type Handlers struct {
	service *Service
	classes *classstore.Store
	fleet   *fleet.Fleet
	// reportLimiter keeps one student from filling the queue of writes, or taking the other clients' times.
	reportLimiter *httpapi.RateLimiter[class.UserID]
}

// NewHandlers returns the handlers of service.
func NewHandlers(service *Service, classes *classstore.Store, nodes *fleet.Fleet) Handlers {
	return Handlers{service, classes, nodes, httpapi.NewRateLimiter[class.UserID](studentReportInterval, studentBurstCount, 1<<16)}
}

// requestedClass is the class that a request's path and its parameter "id" name.
type requestedClass struct {
	api.Class
	// endedAt is zero while the class runs.
	endedAt time.Time
}

// findClass needs no quorum for a running class, whose quality matters most during an outage.
func (h Handlers) findClass(ctx context.Context, request *http.Request) (requestedClass, error) {
	id, err := httpapi.ParseParameter(request, "id", 32, "the ID of a class")
	if err != nil {
		return requestedClass{}, err
	}
	name := request.PathValue("name")
	if running, isRunning := h.classes.Classes.GetSnapshot().Classes[name]; isRunning && (id == 0 || class.ID(id) == running.ID) {
		return requestedClass{Class: running}, nil
	}
	record, err := h.classes.LoadRecord(ctx, name, class.ID(id))
	found := requestedClass{Class: classstore.ConvertRecord(record)}
	if record.Ended {
		found.endedAt = time.Unix(int64(max(record.EndUnixSeconds, record.RetentionUnixSeconds, record.Route.StartUnixSeconds)), 0)
	}
	if err == nil && record.IsDeleted {
		err = httpapi.NewError(http.StatusNotFound, api.CodeNotFound, "class %q with ID %d is deleted", name, record.Route.ID)
	}
	return found, err
}

// limitPeriod returns the part of a period in which the class can have records, so that no gap outside it is reported. A zero from
// stands for defaultDuration before the end of that part.
func (c *requestedClass) limitPeriod(from, until time.Time, defaultDuration time.Duration) (start, end time.Time) {
	if end = until; !c.endedAt.IsZero() && until.Sub(c.endedAt) > reportGrace {
		end = c.endedAt.Add(reportGrace)
	}
	if start = cmp.Or(from, end.Add(-defaultDuration)); start.Unix() < int64(c.StartUnixSeconds) {
		start = time.Unix(int64(c.StartUnixSeconds), 0)
	}
	return start, end
}

// receiptReply closes the connection of a client whose next report is far off.
type receiptReply struct {
	api.QualityReceipt
	isConnectionIdle bool
}

// WriteReply implements httpapi.FileWriter.
func (r receiptReply) WriteReply(w http.ResponseWriter) {
	if r.isConnectionIdle {
		// HTTP/2 turns this into a GOAWAY frame, which lets the connection's other requests finish.
		w.Header().Set("Connection", "close")
	}
	// Writing fails only if the client has gone.
	_ = json.NewEncoder(w).Encode(r.QualityReceipt)
}

// getClientAddress returns the zero address if the request has none. A proxy appends the address that it sees to X-Forwarded-For, so
// a client can forge only the earlier elements.
func getClientAddress(request *http.Request, isBehindProxy bool) netip.Addr {
	text := request.RemoteAddr
	if forwarded := strings.Join(request.Header.Values("X-Forwarded-For"), ","); isBehindProxy && forwarded != "" {
		text = strings.TrimSpace(forwarded[strings.LastIndex(forwarded, ",")+1:])
	}
	withPort, _ := netip.ParseAddrPort(text)
	withoutPort, _ := netip.ParseAddr(text)
	return cmp.Or(withPort.Addr(), withoutPort)
}

// AddReport stores a student's api.QualityReport.
func (h Handlers) AddReport(ctx context.Context, request *http.Request) (any, error) {
	user := httpapi.GetClaims(ctx).User
	if !h.reportLimiter.AdmitRequest(h.fleet.ReadClock(), user) {
		return nil, httpapi.NewError(http.StatusTooManyRequests, api.CodeRateLimited, "user %q reports more than once in %v", user,
			studentReportInterval)
	}
	return httpapi.DecodeBody(func(ctx context.Context, report api.QualityReport) (reply receiptReply, _ error) {
		found, err := h.findClass(ctx, request)
		if err != nil {
			return reply, err
		}
		if !found.endedAt.IsZero() && h.service.config.GetTime().Sub(found.endedAt) > reportGrace {
			return reply, httpapi.NewError(http.StatusConflict, api.CodeRefused,
				"class %q has ended more than %v ago", found.Name, reportGrace)
		}
		reporter := Reporter{
			Class: Class{Name: found.Name, Identity: tombstone.Class{Route: found.GetRoute(), Course: found.Course}},
			User:  user, UserAgent: request.UserAgent(),
			Address: getClientAddress(request, h.service.config.Self.PlainHTTP),
		}
		reply.QualityReceipt, reply.isConnectionIdle, err = h.service.AddReport(ctx, &reporter, &report)
		return reply, err
	})(ctx, request)
}

// parsePeriod returns the parameters "from" and "until", each of which is zero if it is absent.
func parsePeriod(request *http.Request) (from, until time.Time, _ error) {
	from, fromErr := httpapi.ParseTime(request, "from")
	until, untilErr := httpapi.ParseTime(request, "until")
	return from, until, cmp.Or(fromErr, untilErr)
}

func checkPeriod(from, until time.Time) error {
	if !from.Before(until) {
		return newRequestError(`parameter "from" is %s, expected a time before "until", which is %s`, from.Format(time.RFC3339),
			until.Format(time.RFC3339))
	}
	return nil
}

// GetSummary returns the api.QualitySummary of the class in the request's path, or of all classes if the path has none.
func (h Handlers) GetSummary(ctx context.Context, request *http.Request) (any, error) {
	from, until, periodErr := parsePeriod(request)
	limit, limitErr := httpapi.ParseParameter(request, "limit", 32, "a number of groups")
	if limit > maxGroupCount {
		limitErr = newRequestError(`parameter "limit" is %d, expected 1 to %d`, limit, maxGroupCount)
	}
	by, err := ParseDimension(cmp.Or(request.URL.Query().Get("by"), dimensionNames[DimensionCarrier]))
	if err != nil {
		err = newRequestError(`parameter "by" %s`, err)
	}
	if err = cmp.Or(periodErr, limitErr, err); err != nil {
		return nil, err
	}
	query := Query{By: by, Limit: cmp.Or(int(limit), defaultGroupCount), Until: cmp.Or(until, h.service.config.GetTime())}
	query.From = cmp.Or(from, query.Until.Add(-defaultPeriod))
	if err := checkPeriod(query.From, query.Until); err != nil {
		return nil, err
	}
	if request.PathValue("name") != "" {
		found, err := h.findClass(ctx, request)
		if err != nil {
			return nil, err
		}
		query.Class = found.ID
		query.From, query.Until = found.limitPeriod(from, query.Until, maxPeriod)
	}
	if query.Until.Sub(query.From) > maxPeriod {
		return nil, newRequestError(`the period from "from" to "until" is %v, expected at most %v`,
			query.Until.Sub(query.From).Round(time.Minute), maxPeriod)
	}
	return h.service.Summarize(ctx, &query), nil
}

// GetStudentRecords returns an api.StudentQuality.
func (h Handlers) GetStudentRecords(ctx context.Context, request *http.Request) (any, error) {
	user, userErr := httpapi.ParseUser(request)
	at, timeErr := httpapi.ParseTime(request, "at")
	if err := errors.Join(userErr, timeErr); err != nil {
		return nil, err
	}
	found, err := h.findClass(ctx, request)
	if err != nil {
		return nil, err
	}
	query := StudentQuery{User: user, ClassName: found.Name, Class: found.ID, At: at}
	query.From, query.Until = found.limitPeriod(time.Time{}, h.service.config.GetTime(), maxStudentPeriod)
	if !at.IsZero() {
		query.From, query.Until = found.limitPeriod(time.Time{}, at.Add(studentMargin), 2*studentMargin)
		if !request.URL.Query().Has("id") && at.Add(time.Minute).Unix() < int64(found.StartUnixSeconds) {
			// A timetable gives one name to many lessons.
			query.Class, query.From = 0, at.Add(-studentMargin)
			query.Until = at.Add(studentMargin)
		}
	}
	// An erasure covers only ended classes. Without the newest tombstones, a gateway that has missed one would reveal its student.
	if query.Class == 0 || !found.endedAt.IsZero() {
		loadContext, cancel := context.WithTimeout(ctx, httpapi.DirectoryTimeout)
		defer cancel()
		if err := h.service.config.Tombstones.LoadTombstones(loadContext); err != nil {
			return nil, httpapi.NewUnavailableError(err)
		}
	}
	return h.service.ReadStudent(ctx, &query), nil
}

// GetUsage returns the api.Usage of all classes.
func (h Handlers) GetUsage(ctx context.Context, request *http.Request) (any, error) {
	from, until, err := parsePeriod(request)
	until = cmp.Or(until, h.service.config.GetTime())
	if err == nil && !request.URL.Query().Has("from") {
		err = newRequestError(`parameter "from" is required`)
	}
	if err = cmp.Or(err, checkPeriod(from, until)); err != nil {
		return nil, err
	}
	return h.service.GetUsage(ctx, from, until), nil
}

// GetClassUsage returns the api.ClassUsage of a running or ended class. Floor control has its live totals.
func (h Handlers) GetClassUsage(ctx context.Context, request *http.Request) (any, error) {
	record, err := h.classes.FindReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	live, err := h.classes.ReadUsage(ctx, record.Route.ID)
	if err != nil {
		return nil, httpapi.NewUnavailableError(err)
	}
	usage := api.ClassUsage{Gaps: []string{}}
	usage.UsageTotals = (&Usage{SentBytes: live.SentBytes, ViewerMs: live.ViewerMilliseconds}).getTotals()
	if record.Schedule.IsRecorded {
		start := time.Unix(int64(record.Route.StartUnixSeconds), 0)
		stored := h.service.sumUsage(ctx, selection{Class: record.Route.ID, Until: math.MaxUint32}, start)
		usage.ReplayBytes, usage.ReplayMinutes, usage.Gaps = stored.Total.ReplayBytes, stored.Total.ReplayMinutes, stored.Gaps
	}
	return usage, nil
}
