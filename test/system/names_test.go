package system

import (
	"strings"
	"testing"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

func TestOrdinaryClassNamesWorkAndSimilarOnesAreRefused(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startEmptyClass(t)
	admin := cluster.GetAdminClient()
	for _, name := range []string{"Maths (Grade 12)", "O‘zbek tili", "Физика, 11-й класс №2", "C++ & C#: 100%?"} {
		created := requireValue(admin.CreateClass(ctx, api.CreateClassRequest{Name: name}))
		token := requireValue(cluster.IssueToken(name, auth.RoleTeacher, "teacher", ""))
		requireSuccess(t, joinClassWithToken(t, cluster.GetGatewayURL(""), token, nil).WaitForPhase(ctx, client.PhaseOnStage))
		requireSuccess(t, admin.EndClass(ctx, name))
		if report := requireValue(admin.GetAttendance(ctx, name, 0)); created.Name != name || report.Class.Name != name {
			t.Errorf("name %q came back as %q and %q", name, created.Name, report.Class.Name)
		}
	}
	for name, expected := range map[string]string{
		"Physics": `class "physics" is running`, "physics" + " ": "no space at its start or end",
		"phy\u200bsics": "invisible", "..": "letter or digit",
	} {
		if _, err := admin.CreateClass(ctx, api.CreateClassRequest{Name: name}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("name %q: error = %v, expected %q", name, err, expected)
		}
	}
	token := requireValue(cluster.IssueToken("Physics", auth.RoleStudent, "student", ""))
	_, err := client.Join(ctx, cluster.GetGatewayURL(""), token, client.Options{})
	if err == nil || !strings.Contains(err.Error(), `class "physics" differs`) {
		t.Errorf("error = %v, expected it to name the running class", err)
	}
}
