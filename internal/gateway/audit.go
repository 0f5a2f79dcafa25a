package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
)

const auditPath = api.ClassesPath + "/{name}/audit"

type actorKey struct{}

func attachActor(ctx context.Context, claims *auth.Claims) context.Context {
	return context.WithValue(ctx, actorKey{}, floor.Actor{User: claims.User, Role: string(claims.Role)})
}

// GetActor returns the person whose request ctx belongs to, or zero for the gateway's own work.
func GetActor(ctx context.Context) floor.Actor {
	actor, _ := ctx.Value(actorKey{}).(floor.Actor)
	return actor
}

func convertUnixSeconds(seconds uint32) time.Time {
	if seconds == 0 {
		return time.Time{}
	}
	return time.Unix(int64(seconds), 0).UTC()
}

func (g *Gateway) getAuditPage(ctx context.Context, request *http.Request) (any, error) {
	pageIndex, err := parseParameter(request, "page", 16, "the index of a page")
	if err != nil {
		return nil, err
	}
	record, err := g.findReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	data, err := g.config.Directory.ReadFile(ctx, record.Route, floor.FirstAuditFile+floor.FileID(pageIndex*floor.AuditPageLength))
	if err != nil && !errors.Is(err, floorclient.ErrNoFile) {
		return nil, newUnavailableError(err)
	}
	records, err := floor.DecodeAuditRecords(data)
	page := api.AuditPage{Records: []api.AuditRecord{}}
	if len(records) == floor.AuditPageLength {
		page.NextPage = int(pageIndex) + 1
	}
	if pageIndex == 0 {
		creation := floor.AuditRecord{Action: floor.AuditCreate, Actor: record.Creator,
			UnixSeconds: cmp.Or(record.CreatedUnixSeconds, record.Route.StartUnixSeconds)}
		records = slices.Insert(records, 0, creation)
	}
	for _, r := range records {
		page.Records = append(page.Records, api.AuditRecord{
			Time: convertUnixSeconds(r.UnixSeconds), Action: string(r.Action), User: r.Actor.User, Role: r.Actor.Role, Student: r.Student,
			QuizID: r.QuizID,
		})
	}
	return page, err
}
