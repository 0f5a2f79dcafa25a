package system

import (
	"fmt"
	"os/user"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/floor/directory"
)

func TestAuditNamesEachActorAndEndedClassesAreListedByPages(t *testing.T) {
	t.Parallel()
	startedAt := time.Now().Add(-time.Second)
	ctx, cluster, teacher := startClass(t)
	admin := cluster.GetAdminClient()
	admin.AdminToken = requireValue(cluster.IssueToken("", auth.RoleAdmin, "registrar", ""))
	requireSuccess(t, teacher.BanStudent(ctx, "first"))
	requireSuccess(t, joinClass(t, cluster, "south", auth.RoleModerator, "moderator").UnbanStudent(ctx, "first"))
	for range 2 {
		requireSuccess(t, admin.BanStudent(ctx, className, "second"))
	}
	requireSuccess(t, admin.EndClass(ctx, className))
	for range 2 {
		requireOutput(t, cluster, "class delete "+className,
			`^(Pending: .*\n)*This cannot reach backups.*\nThe cluster repeats it after a restore of floor control, .*\.$`)
	}
	var described []string
	for _, record := range requireValue(admin.GetAuditRecords(ctx, className, 0))[1:] {
		described = append(described, fmt.Sprint(record.Action, " ", record.Student, " by ", record.Role, " ", record.User))
		if record.Time.Before(startedAt) || record.Time.After(time.Now()) {
			t.Errorf("record %+v is not from this test's time", record)
		}
	}
	expected := []string{
		"ban first by teacher teacher", "unban first by moderator moderator", "ban second by admin registrar", "end  by admin registrar",
		"delete  by admin cli:" + requireValue(user.Current()).Username,
	}
	if !slices.Equal(described, expected) {
		t.Errorf("records = %q, expected %q", described, expected)
	}

	var created []api.Class
	for range directory.EndedPageLength {
		created = append(created, requireValue(admin.CreateClass(ctx, api.CreateClassRequest{Name: "daily"})))
		requireSuccess(t, admin.EndClass(ctx, "daily"))
	}
	requireOutput(t, cluster, fmt.Sprint("class audit daily --id ", created[0].ID), `create +registrar +admin`)
	first := requireValue(admin.ListEndedClasses(ctx, "", 0))
	if len(first.Classes) != directory.EndedPageLength || first.Classes[0].ID != created[len(created)-1].ID ||
		first.Classes[0].EndedAt.Before(startedAt) {
		t.Fatalf("the first page has %d classes, from %+v", len(first.Classes), first.Classes[0])
	}
	last := requireValue(admin.ListEndedClasses(ctx, "", first.NextBefore))
	if len(last.Classes) != 1 || last.Classes[0].Name != className || !last.Classes[0].IsDeleted || last.NextBefore != 0 {
		t.Errorf("the last page is %+v", last)
	}
	requireOutput(t, cluster, "class ended "+className, fmt.Sprintf(`%s +%d .* true$`, className, last.Classes[0].ID))
}
